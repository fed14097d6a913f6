"""What `admin/` records about the ledger. It is never ahead of a node whose data is current."""

from contextlib import suppress
from pathlib import Path

import msgspec

from fedpace.errors import InputError
from fedpace.ledger.records import CredentialsRecord
from fedpace.ledger.state import Metadata
from fedpace.ledger.timeline.state import EventKind
from fedpace.runtime.durability import replace_file
from fedpace.server.authentication import read_root_secret
from fedpace.server.directory import NodeDirectory

ADMIN_DIRECTORY_NAME = "admin"
TOKEN_STATE_NAME = "token_state.json"
HIGHEST_VERSION_NAME = "highest_version"
POSITION_NAME = "ledger_position.json"
# Under this name, commands check in with an administrator token and the recorded version.
CHECK_DEVICE_ID = "fedpace-version-check"


class _Position(msgspec.Struct):
    """An import keeps `installation_id`, but continues from its export's sequence number."""

    installation_id: str
    import_time_seconds: float
    sequence: int


def find_admin_directory(directory: NodeDirectory) -> Path | None:
    """Return the `admin/` beside the node, if it is readable and has the node's root secret."""
    admin_directory = directory.root.resolve().parent / ADMIN_DIRECTORY_NAME
    with suppress(OSError, InputError):
        if read_root_secret(admin_directory) == read_root_secret(directory.credentials_directory):
            return admin_directory
    return None


def read_highest_version(admin_directory: Path) -> int:
    with suppress(OSError, ValueError):
        return int((admin_directory / HIGHEST_VERSION_NAME).read_text())
    return 0


def raise_highest_version(admin_directory: Path, version: int) -> None:
    """A read-only or full disk keeps the earlier value, which is still a lower bound."""
    if version > read_highest_version(admin_directory):
        with suppress(OSError):
            replace_file(admin_directory / HIGHEST_VERSION_NAME, f"{version}\n".encode())


def read_highest_sequence(admin_directory: Path, metadata: Metadata) -> int:
    """Return the last sequence number that was recorded for this ledger, or 0."""
    with suppress(OSError, ValueError, msgspec.DecodeError):
        position = msgspec.json.decode(
            (admin_directory / POSITION_NAME).read_bytes(), type=_Position
        )
        if position == _build_position(metadata, position.sequence):
            return position.sequence
    return 0


def raise_highest_sequence(admin_directory: Path, metadata: Metadata) -> None:
    if (sequence := metadata.sequence) > read_highest_sequence(admin_directory, metadata):
        with suppress(OSError):
            content = msgspec.json.encode(_build_position(metadata, sequence))
            replace_file(admin_directory / POSITION_NAME, content)


def _build_position(metadata: Metadata, sequence: int) -> _Position:
    events = list(metadata.timeline.events) if metadata.timeline else []
    import_times = [event.time_seconds for event in events if event.kind is EventKind.IMPORT]
    return _Position(metadata.installation_id, import_times[-1] if import_times else 0.0, sequence)


def describe_later_state(admin_directory: Path, metadata: Metadata) -> str | None:
    """Return what `admin_directory` has that the ledger lacks."""
    if (version := read_highest_version(admin_directory)) > metadata.version:
        return f"{admin_directory / HIGHEST_VERSION_NAME} records version={version}"
    path = admin_directory / TOKEN_STATE_NAME
    with suppress(OSError, msgspec.DecodeError):
        state = msgspec.json.decode(path.read_bytes(), type=CredentialsRecord)
        if (
            state.current_key_id > metadata.current_key_id
            or state.minimum_key_id > metadata.minimum_key_id
            or any(
                generation > metadata.minimum_generations.get(subject, 0)
                for subject, generation in state.minimum_generations.items()
            )
        ):
            return f"{path} records a later revocation or key rotation"
    return None
