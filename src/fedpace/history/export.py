"""A self-contained copy of a history, which `verify` replays and `import` restores.

history         the encoded History, then its SHA-256; written last, so it marks a whole export
files/          every extent that the history refers to, at its own offset in a sparse file
*.jsonl         versions, updates and records as JSON lines, for people and other programs
"""

import asyncio
from collections.abc import Callable, Iterable, Sequence
from contextlib import ExitStack
from pathlib import Path
from typing import BinaryIO

import msgspec

from fedpace.errors import CorruptionError, InputError
from fedpace.extents.local import LocalFiles
from fedpace.history.lineage import trace_lineage
from fedpace.history.reader import History, HistorySource, group_extents, read_sealed_state
from fedpace.ledger import records
from fedpace.ledger.records import Extent, Record, Seal, decode_value, encode_value
from fedpace.ledger.seal_pages import list_kept_extents
from fedpace.model.encoding import compute_digest
from fedpace.runtime.durability import sync_path

FILES_DIRECTORY_NAME = "files"
_HISTORY_FILE_NAME = "history"
_DIGEST_BYTES = 32
_MAX_CONCURRENT_GROUPS = 8
_EXTENTS_PER_COPY = 4096


class ExportReport(msgspec.Struct):
    version: int = 0
    update_count: int = 0
    byte_count: int = 0
    # Extents without an intact copy. The export can be imported, but not all of it verified.
    missing_extent_count: int = 0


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
) -> ExportReport:
    if directory.exists() and any(directory.iterdir()):
        raise InputError(f"{directory} is not empty; an export never overwrites data")
    history, report = source.history, ExportReport()
    copier = _Copier(source, LocalFiles(directory / FILES_DIRECTORY_NAME))
    if history.policy_state is not None:
        # First, because the source deletes it soon after the next version. Without it, the policy
        # of an imported installation starts afresh; nothing else needs it.
        await copier.copy_extents([history.policy_state])
    start_seal = await source.find_start_seal()
    extents = await _list_start_extents(source, start_seal)
    async for entry in source.open_seal_index().iterate_entries(lambda _: True):
        extents += list_kept_extents(entry, start_seal.sequence)
        if len(extents) >= _EXTENTS_PER_COPY:
            report.missing_extent_count += await copier.copy_extents(extents)
            extents = []
    encoder = msgspec.json.Encoder()
    with ExitStack() as stack:
        records_file, versions_file, updates_file = (
            stack.enter_context(_create_private_file(directory / f"{name}.jsonl"))
            for name in ("records", "versions", "updates")
        )
        async for step in trace_lineage(source, start_seal):
            if step.record is not None:
                line = {"sequence": step.sequence, "record": step.record}
                records_file.write(encoder.encode_lines([line]))
                extents += _list_record_extents(step.record)
            if step.version is not None:
                versions_file.write(encoder.encode_lines([step.version]))
                report.version = step.version.version
            updates_file.write(encoder.encode_lines(step.updates))
            report.update_count += len(step.updates)
            if len(extents) >= _EXTENTS_PER_COPY:
                report.missing_extent_count += await copier.copy_extents(extents)
                extents = []
                if on_progress is not None:
                    on_progress(report)
    report.missing_extent_count += await copier.copy_extents(extents)
    report.byte_count = copier.byte_count
    content = encode_value(history)
    with _create_private_file(directory / _HISTORY_FILE_NAME) as history_file:
        history_file.write(content + compute_digest(content))
    for path in [*directory.iterdir(), directory]:
        sync_path(path)
    return report


def _create_private_file(path: Path) -> BinaryIO:
    """The history names every device, so it gets the same mode as the payloads."""
    path.touch(mode=0o600)
    return path.open("wb")


async def _list_start_extents(source: HistorySource, start_seal: Seal) -> list[Extent]:
    """Return the extents that the state at `start_seal` refers to."""
    state = await read_sealed_state(source.read_extent, start_seal)
    entry = state.get_current_entry()
    weights = [entry.training, entry.inference, *state.metadata.list_live_inference().values()]
    return [*(item.extent for item in weights), *state.metadata.segments.values()]


def _list_record_extents(record: Record) -> list[Extent]:
    match record:
        case records.SealRecord():
            return []
        case records.PublicationRecord(entry=entry):
            return [entry.training.extent, entry.inference.extent]
        case _:
            return record.get_extents()


class _Copier:
    def __init__(self, source: HistorySource, files: LocalFiles) -> None:
        self._source, self._files = source, files
        self.byte_count = 0

    async def copy_extents(self, extents: Iterable[Extent]) -> int:
        """Return the number of extents that have no intact copy."""
        groups = group_extents(dict.fromkeys(extents), lambda extent: extent)

        async def copy_remaining_groups() -> int:
            missing_count = 0
            for group in groups:
                contents = await self._source.read_extents(group)
                pairs = zip(group, contents, strict=True)
                copies = {extent: content for extent, content in pairs if content is not None}
                await asyncio.to_thread(self._files.write_extents, copies)
                self.byte_count += sum(extent.length for extent in copies)
                missing_count += len(group) - len(copies)
            return missing_count

        workers = (copy_remaining_groups() for _ in range(_MAX_CONCURRENT_GROUPS))
        return sum(await asyncio.gather(*workers))
