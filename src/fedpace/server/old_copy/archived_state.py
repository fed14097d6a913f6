"""What the archive records about the ledger. A restored disk does not take the archive back."""

import struct
from contextlib import suppress

from fedpace.errors import CorruptionError, InputError
from fedpace.extents.archive import Archive, list_marked_owners
from fedpace.extents.names import parse_file_name
from fedpace.ledger.records import Seal
from fedpace.ledger.snapshot import decode_snapshot_metadata
from fedpace.ledger.state import Metadata
from fedpace.server.replica.replica import Replica


async def read_later_metadata(replica: Replica, start_seal: Seal) -> Metadata | None:
    """Return the newest snapshot that another process has archived after `start_seal`.

    `start_seal` was the last seal when this process started.
    """
    url = replica.state.settings.retention.archive_url
    if not url or (start := parse_file_name(start_seal.snapshot.file_name)) is None:
        return None
    archive = Archive(url)
    file_names = await archive.list_files(lambda _: False)
    owners, last_seal = list_marked_owners(file_names), replica.state.get_last_seal()
    if last_seal != start_seal and (own := parse_file_name(last_seal.snapshot.file_name)):
        owners.pop(own.process_name, None)
    names = [
        name
        for name in filter(None, map(parse_file_name, file_names))
        if name.kind == "snapshot"
        and owners.get(name.process_name) == replica.state.metadata.installation_id
        and (name.incarnation, name.number) >= (start.incarnation, start.number)
    ]
    for name in sorted(names, key=lambda item: (item.incarnation, item.number), reverse=True):
        for span in sorted(await archive.list_spans(str(name)), key=lambda item: -item.offset):
            if name != start or span.offset > start_seal.snapshot.offset:
                # A policy state and a block of devices have this kind too.
                with suppress(CorruptionError, InputError, struct.error):
                    return decode_snapshot_metadata(await archive.read_span(span) or b"")
    return None
