"""What `admin/` records about the ledger. It is never ahead of a node whose data is current."""

import os
import zlib
from contextlib import suppress
from pathlib import Path

import msgspec

from fedpace.errors import InputError
from fedpace.ledger.records import CredentialsRecord
from fedpace.ledger.state import Metadata
from fedpace.runtime.durability import replace_file
from fedpace.server.authentication import read_root_secret
from fedpace.server.directory import NodeDirectory

ADMIN_DIRECTORY_NAME = "admin"
TOKEN_STATE_NAME = "token_state.json"
HIGHEST_VERSION_NAME = "highest_version"
POSITION_NAME = "ledger_position.json"
SERVING_CHANGE_NAME = "serving_change.json"
_POSITION_BYTES = 512
# Under this name, commands check in with an administrator token and the recorded version.
CHECK_DEVICE_ID = "fedpace-version-check"
EXPORT_DEVICE_ID = "fedpace-model-export"
COMMAND_DEVICE_IDS = (CHECK_DEVICE_ID, EXPORT_DEVICE_ID)  # The gate counts them as no device.


class Position(msgspec.Struct, frozen=True):
    """How far one run of an embedded node has come."""

    installation_id: str
    # An import keeps `installation_id`, but continues from its export's sequence number.
    import_time_seconds: float
    run_id: str  # Random, since two starts from the same data have the same `incarnation`.
    incarnation: int  # The sequence number of the run's first record.
    sequence: int
    start_version: int
    version: int

    def count_lost_records(self, earlier: "Position") -> int:
        """Return how many records of `earlier` this run's ledger lacks."""
        if (earlier.installation_id, earlier.import_time_seconds) != (
            self.installation_id,
            self.import_time_seconds,
        ):
            return 0
        # An import by release 0.1.0 has no event, but leaves more versions than records.
        if not self.import_time_seconds and self.start_version > max(
            earlier.version, self.incarnation
        ):
            return 0
        sequence = self.sequence if earlier.run_id == self.run_id else self.incarnation - 1
        return max(0, earlier.sequence - sequence)


class PositionRequest(msgspec.Struct):
    recorded: Position | None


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


def record_serving_change(admin_directory: Path, metadata: Metadata) -> None:
    """Record that a change of settings after `metadata` may raise the inference version."""
    content = msgspec.json.encode((metadata.installation_id, metadata.control_epoch))
    with suppress(OSError):
        replace_file(admin_directory / SERVING_CHANGE_NAME, content)


def has_later_serving_change(admin_directory: Path, metadata: Metadata) -> bool:
    with suppress(OSError, ValueError, msgspec.DecodeError):
        content = (admin_directory / SERVING_CHANGE_NAME).read_bytes()
        installation_id, epoch = msgspec.json.decode(content, type=tuple[str, int])
        return installation_id == metadata.installation_id and epoch >= metadata.control_epoch
    return False


def build_position(
    metadata: Metadata, run_id: str, incarnation: int, start_version: int
) -> Position:
    return Position(
        metadata.installation_id,
        metadata.get_import_time(),
        run_id,
        incarnation,
        metadata.sequence,
        start_version,
        metadata.version,
    )


def read_position(admin_directory: Path) -> Position | None:
    with suppress(OSError, ValueError, msgspec.DecodeError):
        content = (admin_directory / POSITION_NAME).read_bytes()
        position, checksum = msgspec.json.decode(content, type=tuple[Position, int])
        if checksum == zlib.crc32(msgspec.json.encode(position)):
            return position
    return None


def save_position(admin_directory: Path, position: Position) -> None:
    """It is overwritten in place, since a temporary file per second would fail copies of admin/."""
    if position == read_position(admin_directory):
        return
    content = msgspec.json.encode((position, zlib.crc32(msgspec.json.encode(position))))
    with suppress(OSError):
        descriptor = os.open(admin_directory / POSITION_NAME, os.O_WRONLY | os.O_CREAT, 0o600)
        with open(descriptor, "wb") as file:
            file.write(content.ljust(_POSITION_BYTES))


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
