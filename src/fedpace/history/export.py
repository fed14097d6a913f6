"""A self-contained copy of a history, which `verify` replays and `import` restores.

history         the encoded History, then its SHA-256; written last, so it marks a whole export
files/          every extent that the history refers to, at its own offset in a sparse file
*.jsonl         versions, updates and records as JSON lines, for people and other programs
missing.jsonl   the extents that had no intact copy, if there were any
"""

import asyncio
import os
import shutil
from collections.abc import AsyncIterator, Callable, Iterable, Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import BinaryIO

import msgspec

from fedpace.errors import CorruptionError, InputError, UnavailableError
from fedpace.extents.local import LocalFiles
from fedpace.history.export_contents import (
    describe_extent_counts,
    iterate_exported_extents,
    read_in_groups,
)
from fedpace.history.lineage import LineageStep, trace_lineage
from fedpace.history.reader import (
    EncodedRecords,
    History,
    HistoryPrunedError,
    HistorySource,
    read_sealed_state,
)
from fedpace.history.salvage import find_replayable_seal
from fedpace.history.seal_index import open_intact_seal_index
from fedpace.ledger.records import (
    ArchiveErasureRecord,
    EraseRecord,
    Extent,
    decode_record,
    decode_value,
    encode_value,
)
from fedpace.model.encoding import compute_digest
from fedpace.runtime.durability import sync_path

FILES_DIRECTORY_NAME = "files"
MISSING_FILE_NAME = "missing.jsonl"
_HISTORY_FILE_NAME = "history"
_DIGEST_BYTES = 32


class ExportReport(msgspec.Struct):
    version: int = 0
    update_count: int = 0
    byte_count: int = 0
    # Extents without an intact copy. The export can be imported, but not all of it verified.
    missing_extent_count: int = 0
    # What the export lacks, in words. Empty if it is complete.
    losses: list[str] = []


def is_export(directory: Path) -> bool:
    return (directory / _HISTORY_FILE_NAME).is_file()


def open_export(directory: Path) -> HistorySource:
    if not is_export(directory):
        raise InputError(f"{directory} is not a complete export: it has no {_HISTORY_FILE_NAME!r}")
    content = (directory / _HISTORY_FILE_NAME).read_bytes()
    if compute_digest(content[:-_DIGEST_BYTES]) != content[-_DIGEST_BYTES:]:
        raise CorruptionError(f"{directory / _HISTORY_FILE_NAME} fails its checksum")
    history = decode_value(content[:-_DIGEST_BYTES], History)
    return open_files(history, directory / FILES_DIRECTORY_NAME)


def open_files(history: History, files_directory: Path) -> HistorySource:
    files = LocalFiles(files_directory)

    async def read_extents(extents: Sequence[Extent]) -> list[memoryview | None]:
        return await asyncio.to_thread(lambda: list(map(files.read_extent, extents)))

    return HistorySource(history, read_extents)


async def write_export(
    source: HistorySource,
    directory: Path,
    on_progress: Callable[[ExportReport], None] | None = None,
    *,
    has_payloads: bool = True,
) -> ExportReport:
    """Without payloads, only the pending ones and the current models are copied."""
    if directory.exists() and any(directory.iterdir()):
        raise InputError(f"{directory} is not empty; an export never overwrites data")

    async def write_source(current_source: HistorySource) -> ExportReport:
        try:
            return await _write_files(current_source, directory, on_progress, has_payloads)
        except HistoryPrunedError:
            shutil.rmtree(directory / FILES_DIRECTORY_NAME)
            raise

    try:
        return await source.retry_after_pruning(write_source)
    except HistoryPrunedError as error:
        if source.read_current_history is None:
            raise
        # The last seal stays the longest, and is the least that an import needs.
        source = source._replace(history=await source.read_current_history())
        seal = source.history.seals[-1]
        report = await write_source(source.skip_to_sequence(seal.sequence))
        report.losses.append(f"the export starts only at version={seal.version}, since {error}")
        return report


async def _write_files(
    source: HistorySource,
    directory: Path,
    on_progress: Callable[[ExportReport], None] | None,
    has_payloads: bool,
) -> ExportReport:
    history = msgspec.structs.replace(
        source.history, has_payloads=has_payloads and source.history.has_payloads
    )
    source, report = source._replace(history=history), ExportReport()
    copier = _Copier(source, LocalFiles(directory / FILES_DIRECTORY_NAME))
    # First, because the source deletes it soon after the next version. Without it, the policy of
    # an imported installation initializes its state; nothing else needs it.
    if history.policy_state and not await copier.copy_policy_state(history.policy_state):
        history = msgspec.structs.replace(history, policy_state=None)

    def report_progress(version: int) -> None:
        report.version = version
        if on_progress is not None:
            on_progress(report)

    pruned_sequence = await copier.copy_history(report_progress)
    history = msgspec.structs.replace(history, pruned_sequence=pruned_sequence)
    # The source may prune the first snapshot at any time.
    source = open_files(history, directory / FILES_DIRECTORY_NAME)
    encoder = msgspec.json.Encoder()
    with ExitStack() as stack:
        records_file, versions_file, updates_file = (
            stack.enter_context(_create_private_file(directory / f"{name}.jsonl"))
            for name in ("records", "versions", "updates")
        )
        async for step in _iterate_steps(source):
            if step.record is not None:
                line = {"sequence": step.sequence, "record": step.record}
                records_file.write(encoder.encode_lines([line]))
            if step.version is not None:
                versions_file.write(encoder.encode_lines([step.version]))
            updates_file.write(encoder.encode_lines(step.updates))
            report.update_count += len(step.updates)
    report.version, report.byte_count = history.version, copier.byte_count
    report.missing_extent_count = len(copier.missing_extents)
    report.losses = copier.describe_losses()
    if copier.missing_extents:
        extents = sorted(copier.missing_extents, key=lambda item: (item.file_name, item.offset))
        with _create_private_file(directory / MISSING_FILE_NAME) as missing_file:
            missing_file.write(encoder.encode_lines(extents))
    content = encode_value(
        msgspec.structs.replace(history, missing_extent_count=report.missing_extent_count)
    )
    with _create_private_file(path := directory / f".{_HISTORY_FILE_NAME}") as history_file:
        history_file.write(content + compute_digest(content))
    sync_path(directory)
    path.rename(directory / _HISTORY_FILE_NAME)
    sync_path(directory)
    return report


async def _iterate_steps(source: HistorySource) -> AsyncIterator[LineageStep]:
    """Yield the erasure steps of the pruned seals, which are its audit trail, then the lineage."""
    start_seal = await source.find_start_seal()
    index = open_intact_seal_index(source.history.seals, source.read_extent)
    async for seal in index.iterate_seals_after(0):
        if seal.sequence > start_seal.sequence:
            break
        with suppress(CorruptionError):  # The copier has listed the extent as missing.
            for sequence, data in decode_value(
                await source.read_extent(seal.records), EncodedRecords
            ):
                # Both types have these bytes in their tag, so few other records are decoded.
                record = decode_record(data) if b"eras" in data else None
                if isinstance(record, EraseRecord | ArchiveErasureRecord):
                    yield LineageStep(sequence, record, None, [])
    async for step in trace_lineage(source, start_seal):
        yield step


@contextmanager
def _create_private_file(path: Path) -> Iterator[BinaryIO]:
    """The history names every device, so it gets the same mode as the payloads."""
    path.touch(mode=0o600)
    with path.open("wb") as file:
        yield file
        file.flush()
        os.fsync(file.fileno())


class _Copier:
    def __init__(self, source: HistorySource, files: LocalFiles) -> None:
        self._source, self._files = source, files
        self.byte_count = 0
        self.missing_extents: set[Extent] = set()
        self._ledger_losses: list[str] = []
        self._state_losses: list[str] = []

    def describe_losses(self) -> list[str]:
        losses = [*self._ledger_losses, *self._state_losses]
        if not self.missing_extents:
            return losses
        count, counts = len(self.missing_extents), describe_extent_counts(self.missing_extents)
        loss = f"{count} extents have no intact copy ({counts}); {MISSING_FILE_NAME} lists them"
        return [*losses, loss]

    async def copy_policy_state(self, extent: Extent) -> bool:
        """Return False if it is superseded, or lost, which `describe_losses` then reports."""
        try:
            await self.copy_extents([extent])
        except UnavailableError:
            # While a holder is down, the other nodes cannot confirm that the extent is deleted.
            if await self._is_superseded(extent):
                return False
            await self.copy_extents([extent])
        is_copied = extent not in self.missing_extents
        if not is_copied and not await self._is_superseded(extent):
            self._state_losses = ["the policy's state has no intact copy, so it would start afresh"]
        return is_copied

    async def _is_superseded(self, policy_state: Extent) -> bool:
        read_history = self._source.read_current_history
        return read_history is not None and (await read_history()).policy_state != policy_state

    async def copy_history(self, on_progress: Callable[[int], None]) -> int:
        """Return the `pruned_sequence` from which the copy is complete, apart from true losses."""
        source, is_copied = self._source, False
        while True:
            try:
                if is_copied:
                    await self._forget_pruned_extents(source)
                else:
                    self.missing_extents.clear()
                    copy = open_files(source.history, self._files.directory)
                    async for version, extents in iterate_exported_extents(source, copy):
                        await self.copy_extents(extents)
                        on_progress(version)
                    is_copied = True
                if not self.missing_extents or (remainder := await source.follow_pruning()) is None:
                    await self._check_first_snapshot(source)
                    return source.history.pruned_sequence
            except CorruptionError as error:
                remainder = await source.follow_pruning() or await self._skip_damage(source, error)
            except UnavailableError:  # Also a deleted extent, while one of its holders is down.
                if (remainder := await source.follow_pruning()) is None:
                    raise
            source = remainder

    async def _check_first_snapshot(self, source: HistorySource) -> None:
        if self.missing_extents:
            copy = open_files(source.history, self._files.directory)
            await read_sealed_state(copy.read_extent, await copy.find_start_seal())

    async def _skip_damage(self, source: HistorySource, error: CorruptionError) -> HistorySource:
        """Return the history after a damaged part of the ledger, or raise `error`."""
        seal = await find_replayable_seal(source)
        if seal is None or seal.sequence <= source.history.pruned_sequence:
            raise error
        self._ledger_losses = [f"replay can only start at version={seal.version}: {error}"]
        return source.skip_to_sequence(seal.sequence)

    async def _forget_pruned_extents(self, source: HistorySource) -> None:
        still_needed: set[Extent] = set()
        async for _, extents in iterate_exported_extents(source):
            still_needed |= self.missing_extents.intersection(extents)
        self.missing_extents = still_needed

    async def copy_extents(self, extents: Iterable[Extent]) -> None:
        async def write_copies(copies: dict[Extent, bytes | memoryview]) -> None:
            await asyncio.to_thread(self._files.write_extents, copies)
            self.byte_count += sum(extent.length for extent in copies)

        self.missing_extents |= await read_in_groups(self._source, extents, write_copies)
