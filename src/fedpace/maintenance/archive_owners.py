"""Assigns to their installation the objects that neither a seal nor an owner marker names.

Release 0.2.0 wrote no markers, and a recovery drops the seals after its export. But the archive
still has those seals: a snapshot names its installation, and the spans name the other files.
"""

import re
import struct
from collections.abc import Iterable, Mapping
from contextlib import suppress

from fedpace.errors import CorruptionError
from fedpace.extents.archive import Archive
from fedpace.extents.names import FileName, parse_file_name
from fedpace.ledger.snapshot import decode_snapshot_metadata

# Nothing says where in an object the spans start. In MessagePack, a span is an array of four that
# begins with a string and an integer. No UTF-8 text, such as a device identifier, has these bytes.
_SPAN_PATTERN = re.compile(
    rb"\x94(?:[\xa0-\xbf]|\xd9[\x00-\xff])((?:payload|model|rollback)-[!-~]+?-[0-9a-f]{8}-[0-9]{8})"
    rb"[\x00\xcd-\xcf]"
)


async def find_owners(
    archive: Archive,
    installation_id: str,
    names: list[FileName],
    known_owners: Mapping[str, str],
    sealed_lengths: Mapping[str, int],
) -> dict[str, str]:
    """Return `known_owners`, which maps `FileName.process_name` to an installation, extended.

    `sealed_lengths` has the part of each `ledger` file that belongs to this history's seals.
    """
    owners = dict(known_owners)
    for name in names:
        if name.kind == "snapshot" and name.process_name not in owners:
            for span in await archive.list_spans(str(name)):
                with suppress(CorruptionError, struct.error):  # A policy state has this kind too.
                    metadata = decode_snapshot_metadata(await archive.read_span(span) or b"")
                    owners[name.process_name] = metadata.installation_id
    for name in names:
        if name.kind == "ledger" and owners.get(name.process_name) == installation_id:
            for span in await archive.list_spans(str(name)):
                if span.offset >= sealed_lengths.get(str(name), 0):
                    for other in _find_file_names(await archive.read_span(span) or b""):
                        owners.setdefault(other.process_name, installation_id)
    return owners


def _find_file_names(data: bytes | memoryview) -> Iterable[FileName]:
    texts = {bytes(match[1]).decode() for match in _SPAN_PATTERN.finditer(data)}
    return filter(None, map(parse_file_name, texts))
