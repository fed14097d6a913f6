"""Reads the history from one stopped node, for recovery when no quorum is left."""

from collections.abc import AsyncIterator, Callable, Sequence
from contextlib import AsyncExitStack, aclosing, asynccontextmanager, suppress
from functools import partial
from pathlib import Path

from fedpace.deployment.node_files import find_node_directory, load_node_config
from fedpace.deployment.surviving_archive import SurvivingArchive
from fedpace.errors import CorruptionError, InputError
from fedpace.extents.names import parse_file_name
from fedpace.history.export import FILES_DIRECTORY_NAME, open_files
from fedpace.history.export_contents import read_in_groups
from fedpace.history.reader import (
    EncodedRecords,
    History,
    HistorySource,
    capture_history,
    decode_records,
)
from fedpace.history.salvage import salvage_state
from fedpace.history.sealing import Root
from fedpace.ledger.machine import apply_record
from fedpace.ledger.records import Extent, SealRecord, SettingsRecord, decode_record, decode_value
from fedpace.ledger.settings import RetentionSettings, Settings
from fedpace.log.etcd.recovery import open_offline_log
from fedpace.log.ledger_log import LedgerLog, Manifest
from fedpace.log.sqlite_recovery import open_offline_database
from fedpace.server.directory import NodeDirectory, lock_directory_for_reading
from fedpace.transport.tls import TlsFiles


@asynccontextmanager
async def open_stopped_node(
    path: Path, other_nodes: Sequence[Path], report_loss: Callable[[str], None]
) -> AsyncIterator[HistorySource]:
    """A single voter may lack the last acknowledged updates. Its directory is left as it is.

    Extents that it lacks are read from the directories of `other_nodes`, and from the archives.
    `report_loss` gets a message if the log is damaged, and the history ends before the damage.
    """
    directory = find_node_directory(path)
    config = load_node_config(directory)
    file_directories = [directory.files_directory, *map(_find_files_directory, other_nodes)]
    async with AsyncExitStack() as stack:
        stack.enter_context(lock_directory_for_reading(directory))
        committed_head = 0
        if config.get_voters():
            tls = TlsFiles(directory.credentials_directory)
            log: LedgerLog = await stack.enter_async_context(
                open_offline_log(directory.etcd_directory, config.get_own_member(), tls)
            )
        else:
            log, committed_head = await stack.enter_async_context(
                open_offline_database(directory.sqlite_path)
            )
        if (manifest := await log.read_manifest()) is None:
            raise CorruptionError("the ledger log has no manifest")
        root = decode_value(manifest.data, Root)
        records = await _read_log_records(log, root.seal.sequence)
        sequence, head = root.seal.sequence + len(records), await log.read_head()
        if sequence < (head := max(head, committed_head)):
            report_loss(
                f"the log is damaged, so records {sequence + 1} to {head} are lost with any "
                "updates that they acknowledged, and the import needs --next-version"
            )
        yield await _build_history(root, records, file_directories)


async def read_stopped_settings(path: Path) -> Settings:
    """The node may never have started."""
    directory = find_node_directory(path)
    if not directory.bootstrap_path.exists():
        async with open_stopped_node(path, [], lambda _: None) as source:
            return (await source.read_final_state()).settings
    manifest = decode_value(directory.bootstrap_path.read_bytes(), Manifest)
    source = await _build_history(
        decode_value(manifest.data, Root), [], [directory.files_directory]
    )
    return (await source.read_final_state()).settings


def _find_files_directory(path: Path) -> Path:
    """`path` is a node's directory, its `data/`, or a copy of its `data/files/`."""
    for candidate in (NodeDirectory(path).files_directory, path / FILES_DIRECTORY_NAME, path):
        if any(parse_file_name(item.name) for item in candidate.glob("*")):
            return candidate
    if NodeDirectory(path).files_directory.is_dir():  # No file was placed on that node.
        return NodeDirectory(path).files_directory
    raise InputError(f"--files-from must name a node's directory with data/files/, got {path}")


async def _build_history(
    root: Root, logged: EncodedRecords, file_directories: Sequence[Path]
) -> HistorySource:
    history = History([root.seal], [], root.seal.version, None, 0)
    disks = [open_files(history, directory) for directory in file_directories]
    retention = RetentionSettings()
    for _, record in decode_records(logged):  # A damaged snapshot is read from the archive.
        if isinstance(record, SettingsRecord):
            retention = record.settings.retention
    archives = list(map(SurvivingArchive, _list_readable_urls([root.archive_url], retention)))
    source = HistorySource(history, partial(_read_extents, disks, archives))
    state, records = await salvage_state(source, root.seal, logged), []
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
    opened = {archive.url: archive for archive in archives}
    urls = _list_readable_urls([root.archive_url, *state.archive_urls], state.settings.retention)
    archives[:] = [opened.get(url) or SurvivingArchive(url) for url in urls]
    return source._replace(history=capture_history(state, records))


def _list_readable_urls(earlier_urls: Sequence[str], retention: RetentionSettings) -> list[str]:
    urls = dict.fromkeys([*earlier_urls, retention.archive_url])
    return [url for url in urls if url and url not in retention.retired_archive_urls]


async def _read_log_records(log: LedgerLog, start_sequence: int) -> EncodedRecords:
    """Return every record after `start_sequence` and before any damage, the invalid ones too."""
    records: list[bytes] = []
    record_count = await log.read_head() - start_sequence
    async with aclosing(log.follow_records(start_sequence)) as batches:
        with suppress(CorruptionError):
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
