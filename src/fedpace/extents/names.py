"""File names: KIND-WRITER-INCARNATION-TOKEN-NUMBER.

The ledger allocates the incarnation, so a writer that returns with an old disk reuses no name.
The random token separates installations, including those restored from the same export.
"""

import re
from typing import Literal, NamedTuple, cast, get_args

FileKind = Literal["payload", "model", "rollback", "state", "snapshot", "ledger"]

_NAME_PATTERN = re.compile(
    rf"({'|'.join(get_args(FileKind))})-([^/\0]+)-([0-9]+)-([0-9a-f]+)-([0-9]+)"
)


class FileName(NamedTuple):
    kind: FileKind
    writer: str
    incarnation: int
    token: str
    number: int  # Increases with each file that the incarnation starts.

    @property
    def process_name(self) -> str:
        return f"{self.writer}-{self.incarnation}-{self.token}"

    def __str__(self) -> str:
        return f"{self.kind}-{self.writer}-{self.incarnation}-{self.token}-{self.number:08d}"


def parse_file_name(name: str) -> FileName | None:
    """Return None for a name that no writer produces."""
    match = _NAME_PATTERN.fullmatch(name)
    if match is None:
        return None
    kind, writer, incarnation, token, number = match.groups()
    return FileName(cast(FileKind, kind), writer, int(incarnation), token, int(number))


def has_kind(name: str, kind: FileKind) -> bool:
    return name.partition("-")[0] == kind


def has_parts(name: str) -> bool:
    """Return whether a read may address only a part of one of the file's extents."""
    return has_kind(name, "ledger") or has_kind(name, "snapshot")


def has_weights(name: str) -> bool:
    return has_kind(name, "model") or has_kind(name, "rollback")
