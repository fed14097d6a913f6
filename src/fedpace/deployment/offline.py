"""Reads the history from one stopped node, for recovery when no quorum is left."""

from collections.abc import AsyncIterator, Sequence
from contextlib import AsyncExitStack, aclosing, asynccontextmanager
from functools import partial
from pathlib import Path

from fedpace.deployment.node_files import find_node_directory, load_node_config
from fedpace.deployment.surviving_archive import SurvivingArchive
from fedpace.errors import CorruptionError, InputError
from fedpace.extents.names import parse_file_name
from fedpace.history.export import FILES_DIRECTORY_NAME, open_files
from fedpace.history.export_contents import read_in_groups
from fedpace.history.reader import EncodedRecords, History, HistorySource, capture_history
from fedpace.history.salvage import salvage_state
from fedpace.history.sealing import Root
from fedpace.ledger.machine import apply_record
from fedpace.ledger.records import Extent, SealRecord, decode_record, decode_value
from fedpace.log.etcd.recovery import open_offline_log
from fedpace.log.ledger_log import LedgerLog
from fedpace.log.sqlite_log import SqliteLog
from fedpace.server.directory import NodeDirectory, lock_directory
from fedpace.transport.tls import TlsFiles


@asynccontextmanager
async def open_stopped_node(
    path: Path, other_nodes: Sequence[Path] = ()
) -> AsyncIterator[HistorySource]:
    """A single voter may lack the last acknowledged updates. Its directory is left as it is.

    Extents that it lacks are read from the directories of `other_nodes`, and from the archives.
    """
    directory = find_node_directory(path)
    config = load_node_config(directory)
    file_directories = [directory.files_directory, *map(_find_files_directory, other_nodes)]
    async with AsyncExitStack() as stack:
        stack.enter_context(lock_directory(directory))
        if config.get_voters():
            tls = TlsFiles(directory.credentials_directory)
            log: LedgerLog = await stack.enter_async_context(
                open_offline_log(directory.etcd_directory, config.get_own_member(), tls)
            )
        else:
            log = SqliteLog(directory.sqlite_path, is_read_only=True)
            stack.push_async_callback(log.close)
        yield await _read_log_history(log, file_directories)


def _find_files_directory(path: Path) -> Path:
    """`path` is a node's directory, its `data/`, or a copy of its `data/files/`."""
    for candidate in (NodeDirectory(path).files_directory, path / FILES_DIRECTORY_NAME, path):
        if any(parse_file_name(item.name) for item in candidate.glob("*")):
            return candidate
    raise InputError(f"--files-from must name a node's directory with data/files/, got {path}")


async def _read_log_history(log: LedgerLog, file_directories: Sequence[Path]) -> HistorySource:
    """Return the history of a log to which nothing is being appended."""
    if (manifest := await log.read_manifest()) is None:
        raise CorruptionError("the ledger log has no manifest")
    root = decode_value(manifest.data, Root)
    history = History([root.seal], [], root.seal.version, None, 0)
    disks = [open_files(history, directory) for directory in file_directories]
    archives = [SurvivingArchive(root.archive_url)] if root.archive_url else []
    source = HistorySource(history, partial(_read_extents, disks, archives))
    logged, records = await _read_log_records(log, root.seal.sequence), []
    state = await salvage_state(source, root.seal, logged)
    start_seal = state.get_last_seal()
    for sequence, data in logged[start_seal.sequence - root.seal.sequence :]:
        record = decode_record(data)
        # A seal is committed before every voter has its files. The log has its records.
        if (
            isinstance(record, SealRecord)
            and record.seal != start_seal
            and (await read_in_groups(source, record.get_extents()))
        ):
            continue
        if apply_record(state, sequence, record):
            records.append((sequence, data))
    records = [item for item in records if item[0] > state.seals[-1].sequence]
    archives += [SurvivingArchive(url) for url in state.archive_urls if url != root.archive_url]
    return source._replace(history=capture_history(state, records))


async def _read_log_records(log: LedgerLog, start_sequence: int) -> EncodedRecords:
    """Return every record after `start_sequence`, the invalid ones too."""
    records: list[bytes] = []
    record_count = await log.read_head() - start_sequence
    async with aclosing(log.follow_records(start_sequence)) as batches:
        while len(records) < record_count:
            records += await anext(batches)
    return list(enumerate(records, start_sequence + 1))


async def _read_extents(
    disks: Sequence[HistorySource], archives: list[SurvivingArchive], extents: Sequence[Extent]
) -> list[bytes | memoryview | None]:
    contents: list[bytes | memoryview | None] = [None] * len(extents)
    for disk in disks:
        indexes = [index for index, content in enumerate(contents) if content is None]
        copies = await disk.read_extents([extents[index] for index in indexes])
        for index, content in zip(indexes, copies, strict=True):
            contents[index] = content
    for archive in archives:
        for index, extent in enumerate(extents):
            if contents[index] is None:
                contents[index] = await archive.read_extent(extent)
    return contents
