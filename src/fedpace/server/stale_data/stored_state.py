"""What an embedded node stores about being an old copy, and whether its files were copied."""

from contextlib import suppress
from pathlib import Path

import msgspec

from fedpace.runtime.durability import replace_file

STATE_NAME = "old_copy.json"
_MARKER_NAME = "copy_marker"


class Suspicion(msgspec.Struct):
    """It is stored, because a service manager restarts the node at once."""

    stop_cause: str = ""
    dismissal_count: int = 0
    copy_time_seconds: float | None = None  # The ledger time of the first start after a file copy.


class StoredState(msgspec.Struct):
    """Release 0.3.0 has the same field names, so a copy of its directory is detected too."""

    suspicion: Suspicion = msgspec.field(default_factory=Suspicion)
    # The marker's inode number and change time, which no file-level copy preserves.
    marker_identity: tuple[int, int] | None = None


def load_state(data_directory: Path) -> StoredState:
    with suppress(FileNotFoundError, msgspec.DecodeError, UnicodeError):
        return msgspec.json.decode((data_directory / STATE_NAME).read_bytes(), type=StoredState)
    return StoredState()


def save_state(data_directory: Path, state: StoredState) -> None:
    replace_file(data_directory / STATE_NAME, msgspec.json.encode(state))


def is_file_copy(data_directory: Path, state: StoredState) -> bool:
    return state.marker_identity not in (None, _read_marker_identity(data_directory))


def renew_marker(data_directory: Path, state: StoredState) -> None:
    """Replace the marker, so that a restore that skips unchanged files overwrites it too."""
    with suppress(OSError):  # A node with a full disk must still start.
        # The identity is cleared first, so that a crash or a failed write causes no mismatch.
        state.marker_identity = None
        save_state(data_directory, state)
        replace_file(data_directory / _MARKER_NAME, b"")
        state.marker_identity = _read_marker_identity(data_directory)
        save_state(data_directory, state)


def _read_marker_identity(data_directory: Path) -> tuple[int, int] | None:
    with suppress(OSError):
        status = (data_directory / _MARKER_NAME).stat()
        return status.st_ino, status.st_ctime_ns
    return None
