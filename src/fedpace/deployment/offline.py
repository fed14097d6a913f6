"""Reads the history from one stopped node, for recovery when no quorum is left."""

import logging
from collections.abc import AsyncIterator, Sequence
from contextlib import AsyncExitStack, aclosing, asynccontextmanager
from functools import partial
from pathlib import Path

from fedpace.deployment.node_files import find_node_directory, load_node_config
from fedpace.errors import CorruptionError, UnavailableError
from fedpace.extents.archive import Archive
from fedpace.history.export import open_files
from fedpace.history.reader import History, HistorySource, capture_history, read_sealed_state
from fedpace.history.sealing import Root
from fedpace.ledger.machine import apply_record
from fedpace.ledger.records import Extent, decode_record, decode_value
from fedpace.log.etcd.recovery import open_offline_log
from fedpace.log.ledger_log import LedgerLog
from fedpace.log.sqlite_log import SqliteLog
from fedpace.server.directory import lock_directory
from fedpace.transport.tls import TlsFiles

_logger = logging.getLogger(__name__)


@asynccontextmanager
async def open_stopped_node(path: Path) -> AsyncIterator[HistorySource]:
    """A single voter may lack the last acknowledged updates. Its directory is left as it is."""
    directory = find_node_directory(path)
    config = load_node_config(directory)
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
        yield await _read_log_history(log, directory.files_directory)


async def _read_log_history(log: LedgerLog, files_directory: Path) -> HistorySource:
    """Return the history of a log to which nothing is being appended."""
    if (manifest := await log.read_manifest()) is None:
        raise CorruptionError("the ledger log has no manifest")
    seal = decode_value(manifest.data, Root).seal
    files = open_files(History([seal], [], seal.version, None, 0), files_directory)
    state, head, records = (
        await read_sealed_state(files.read_extent, seal),
        await log.read_head(),
        [],
    )
    async with aclosing(log.follow_records(seal.sequence)) as batches:
        while state.sequence < head:
            for data in await anext(batches):
                if apply_record(state, state.sequence + 1, decode_record(data)):
                    records.append((state.sequence, data))
    records = [item for item in records if item[0] > state.seals[-1].sequence]
    archives = [Archive(url) for url in state.archive_urls]
    return HistorySource(capture_history(state, records), partial(_read_extents, files, archives))


async def _read_extents(
    files: HistorySource, archives: list[Archive], extents: Sequence[Extent]
) -> list[bytes | memoryview | None]:
    """The disaster may have taken an archive too; one that fails is removed from `archives`."""
    contents = list(await files.read_extents(extents))
    for archive in list(archives):
        try:
            for index, extent in enumerate(extents):
                if contents[index] is None:
                    contents[index] = await archive.read_extent(extent)
        except UnavailableError as error:
            if archive in archives:
                archives.remove(archive)
                _logger.warning("warning: continuing without an archive: %s", error)
    return contents
