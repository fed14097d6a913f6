"""What the archive records about the ledger. A restored disk does not take the archive back."""

import struct
from collections.abc import AsyncGenerator, Callable, Container
from contextlib import aclosing

from fedpace.errors import CorruptionError, InputError
from fedpace.extents.archive import Archive, list_marked_owners
from fedpace.extents.names import FileName, parse_file_name
from fedpace.ledger.records import Seal
from fedpace.ledger.snapshot import decode_snapshot_metadata
from fedpace.ledger.state import Metadata
from fedpace.server.replica.replica import Replica


async def read_later_metadata(
    replica: Replica, start_seal: Seal, own_tokens: Container[str]
) -> Metadata | None:
    """Return the newest snapshot that another process of an embedded node has archived.

    `start_seal` was the last seal when this process started. Its files have `own_tokens`. A history
    that an import abandoned or began has the same `installation_id`, and is skipped.
    """
    metadata = replica.state.metadata
    if (start := parse_file_name(start_seal.snapshot.file_name)) is None:
        return None

    def is_later(name: FileName) -> bool:
        position = name.incarnation, name.number
        return name.token not in own_tokens and position >= (start.incarnation, start.number)

    async with aclosing(iterate_archived_metadata(metadata, start_seal, is_later)) as snapshots:
        async for later in snapshots:
            if later.get_import_time() == metadata.get_import_time():
                return later
    return None


async def iterate_archived_metadata(
    metadata: Metadata, start_seal: Seal, is_selected: Callable[[FileName], bool] = lambda _: True
) -> AsyncGenerator[Metadata, None]:
    """Yield each process's newest snapshot, except `start_seal`, the last started process first.

    That is not the order of the seals in a cluster, where any running node can take over.
    """
    if not (url := metadata.settings.retention.archive_url):
        return
    archive, start = Archive(url), start_seal.snapshot
    file_names = await archive.list_files(lambda _: False)
    owners = list_marked_owners(file_names)
    names = [
        name
        for name in filter(None, map(parse_file_name, file_names))
        if name.kind == "snapshot"
        and owners.get(name.process_name) == metadata.installation_id
        and is_selected(name)
    ]
    read_processes = set[str]()
    for name in sorted(names, key=lambda item: (item.incarnation, item.number), reverse=True):
        if name.process_name in read_processes:
            continue
        for span in sorted(await archive.list_spans(str(name)), key=lambda item: -item.offset):
            if str(name) == start.file_name and span.offset <= start.offset:
                read_processes.add(name.process_name)
                break
            try:
                later = decode_snapshot_metadata(await archive.read_span(span) or b"")
            except (CorruptionError, InputError, struct.error):
                continue  # A policy state and a block of devices have this kind too.
            read_processes.add(name.process_name)
            yield later
            break
