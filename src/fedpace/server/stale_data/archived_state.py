"""What the archive records about the ledger. A restored disk does not take the archive back."""

import struct
from collections.abc import Container
from contextlib import suppress

from fedpace.errors import CorruptionError, InputError
from fedpace.extents.archive import Archive, list_marked_owners
from fedpace.extents.names import parse_file_name
from fedpace.ledger.records import Seal
from fedpace.ledger.snapshot import decode_snapshot_metadata
from fedpace.ledger.state import Metadata
from fedpace.server.replica.replica import Replica


async def read_later_metadata(
    replica: Replica, start_seal: Seal, own_tokens: Container[str]
) -> Metadata | None:
    """`start_seal` was the last seal when this process started. Its files have `own_tokens`."""
    return await read_archived_metadata(replica.state.metadata, start_seal, own_tokens)


async def read_archived_metadata(
    metadata: Metadata, start_seal: Seal, own_tokens: Container[str] = ()
) -> Metadata | None:
    """Return the newest snapshot that another process has archived after `start_seal`.

    A history that an import abandoned or began has the same `installation_id`, and is skipped.
    """
    url = metadata.settings.retention.archive_url
    if not url or (start := parse_file_name(start_seal.snapshot.file_name)) is None:
        return None
    archive = Archive(url)
    file_names = await archive.list_files(lambda _: False)
    owners = list_marked_owners(file_names)
    names = [
        name
        for name in filter(None, map(parse_file_name, file_names))
        if name.kind == "snapshot"
        and name.token not in own_tokens
        and owners.get(name.process_name) == metadata.installation_id
        and (name.incarnation, name.number) >= (start.incarnation, start.number)
    ]
    foreign_processes = set[str]()
    for name in sorted(names, key=lambda item: (item.incarnation, item.number), reverse=True):
        if name.process_name in foreign_processes:
            continue
        for span in sorted(await archive.list_spans(str(name)), key=lambda item: -item.offset):
            if name != start or span.offset > start_seal.snapshot.offset:
                # A policy state and a block of devices have this kind too.
                with suppress(CorruptionError, InputError, struct.error):
                    later = decode_snapshot_metadata(await archive.read_span(span) or b"")
                    if later.get_import_time() == metadata.get_import_time():
                        return later
                    foreign_processes.add(name.process_name)
    return None
