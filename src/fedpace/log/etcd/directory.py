"""A node's etcd directory: the current data, two replaced ones, the roster and the markers."""

import contextlib
import os
import re
import shutil
from pathlib import Path

from fedpace.errors import UnavailableError
from fedpace.runtime.durability import rewrite_file, sync_path

_MAX_REPLACED_COUNT = 2
# etcd preallocates two WAL files of 64 MB, and then receives the database.
_REQUIRED_FREE_BYTES = 192 << 20
# A start preallocates one more WAL file. The rest lets the database grow until the third rejoins.
_RESERVE_BYTES = 128 << 20
# bbolt grows the new file in steps of 16 MiB, and the old one can take a step meanwhile.
_REWRITE_MARGIN_BYTES = 32 << 20
_SNAPSHOT_NAME = re.compile(r"[0-9a-f]{16}-([0-9a-f]{16})\.snap")


class MemberDirectory:
    def __init__(self, root: Path, data_name: str = "current") -> None:
        self.root = root.resolve()
        self.data_directory = self.root / data_name
        self.wal_directory = self.data_directory / "member" / "wal"
        self.snapshot_directory = self.data_directory / "member" / "snap"
        # Exists while the database may be one from the leader that has not been compared yet.
        self.unchecked_path = self.data_directory / "unchecked"
        self.log_path = self.root / "etcd.log"
        # Permits the creation of a new cluster. It is deleted when the member first has a quorum.
        self.bootstrap_path = self.root / "bootstrap"
        # Allocated space for a cold start, which may need this member although its disk is full.
        self.reserve_path = self.root / "reserve"
        # A temporary copy of the data, while a cold start verifies it.
        self.copy_root = self.root / "copy"
        # The certificates that an isolated member accepts. Each isolated start rewrites the file.
        self.trusted_peers_path = self.root / "trusted-peers.pem"
        self.isolation_directory = self.root / "isolation"  # The same, with a temporary identity.
        self.roster_path = self.root / "roster"
        # An operator's list of the nodes that the next cold start need not hear from.
        self.lost_nodes_path = self.root / "lost-nodes"

    def create_marker(self, path: Path) -> None:
        self.root.mkdir(mode=0o700, parents=True, exist_ok=True)
        path.touch()
        self.synchronize_entries()

    def write_trusted_peers(self, *certificates: bytes) -> None:
        self.root.mkdir(mode=0o700, parents=True, exist_ok=True)
        self.trusted_peers_path.write_bytes(b"\n".join(certificates))

    def read_lost_names(self) -> list[str]:
        with contextlib.suppress(OSError):
            text = self.lost_nodes_path.read_text("utf-8-sig", "replace")
            return text.replace(",", " ").split()
        return []

    def delete_markers(self) -> None:
        self.lost_nodes_path.unlink(missing_ok=True)
        self.bootstrap_path.unlink(missing_ok=True)
        self.unchecked_path.unlink(missing_ok=True)
        self.synchronize_entries()

    def read_received_bytes(self) -> int:
        """Return the size of the databases that etcd has received only in part."""
        with contextlib.suppress(OSError):  # etcd renames the file at the end.
            return sum(path.stat().st_size for path in self.snapshot_directory.glob("tmp*"))
        return 0

    def synchronize_entries(self) -> None:
        """Make the path to the data and a renamed database durable, which etcd does not."""
        for directory in (
            self.snapshot_directory,
            self.data_directory,
            self.root,
            self.root.parent,
        ):
            if directory.exists():
                sync_path(directory)

    def rewrite_latest_files(self) -> None:
        """etcd exits after a failed fsync, and would restart on pages that are only in the cache.

        It syncs each log file before it starts the next, so only the last can be affected.
        """
        for directory, pattern in (
            (self.wal_directory, "*.wal"),
            (self.snapshot_directory, "*.snap"),
            (self.snapshot_directory, "db"),
        ):
            if paths := list(directory.glob(pattern)):
                rewrite_file(max(paths))

    def read_snapshot_index(self) -> int:
        """Return the Raft index of the newest snapshot, from its name `TERM-INDEX.snap`, or 0."""
        names = (path.name for path in self.snapshot_directory.glob("*.snap"))
        matches = filter(None, map(_SNAPSHOT_NAME.fullmatch, names))
        return max((int(match[1], 16) for match in matches), default=0)

    def read_database_inode(self) -> int | None:
        with contextlib.suppress(FileNotFoundError):
            return (self.snapshot_directory / "db").stat().st_ino
        return None

    def has_free_space(self) -> bool:
        """Return whether a new member fits, after the deletion of replaced data."""
        replaced_bytes = sum(map(_compute_allocated_bytes, self.root.glob("replaced-*")))
        return self._read_free_bytes() + replaced_bytes >= _REQUIRED_FREE_BYTES

    def can_rewrite_database(self) -> bool:
        database_bytes = _compute_allocated_bytes(self.snapshot_directory)
        return self._read_free_bytes() >= database_bytes + _REWRITE_MARGIN_BYTES

    def require_free_space(self, extra_bytes: int = 0) -> None:
        """Raise unless a new member fits, after deleting replaced data if that is necessary."""
        required_bytes = _REQUIRED_FREE_BYTES + extra_bytes
        if self._read_free_bytes() < required_bytes:
            self._delete_replaced_data(keep_count=0)
        if (free_bytes := self._read_free_bytes()) < required_bytes:
            raise UnavailableError(
                f"etcd needs {required_bytes} free bytes in {self.root}, found {free_bytes}"
            )

    def prepare_copy(self) -> "MemberDirectory":
        """Return an empty directory in which a copy of the data can run. Raise if it cannot fit."""
        self.delete_copy()
        self.require_free_space(_compute_allocated_bytes(self.data_directory))
        return MemberDirectory(self.copy_root)

    def delete_copy(self) -> None:
        shutil.rmtree(self.copy_root, ignore_errors=True)

    def allocate_reserve(self) -> None:
        """Allocate the reserve if it is missing, and if a rejoin would still fit afterwards."""
        if not hasattr(os, "posix_fallocate"):
            return
        # The member works without a reserve, and the next call completes a partial one.
        with contextlib.suppress(OSError):
            path = self.reserve_path
            missing_bytes = _RESERVE_BYTES - (512 * path.stat().st_blocks if path.exists() else 0)
            if 0 < missing_bytes <= self._read_free_bytes() - _REQUIRED_FREE_BYTES:
                with path.open("ab") as file:
                    os.posix_fallocate(file.fileno(), 0, _RESERVE_BYTES)
                    os.fsync(file.fileno())
                sync_path(self.root)

    def release_reserve_if_needed(self) -> None:
        if self.reserve_path.exists() and self._read_free_bytes() < _REQUIRED_FREE_BYTES:
            self.reserve_path.unlink()

    def delete_data(self) -> None:
        shutil.rmtree(self.data_directory, ignore_errors=True)

    def move_data_aside(self) -> None:
        """Leave an empty data directory."""
        if self.data_directory.exists() and any(self.data_directory.iterdir()):
            for preallocated_path in self.wal_directory.glob("*.tmp"):
                preallocated_path.unlink()
            number = max(self._list_replaced_numbers(), default=0) + 1
            self.data_directory.rename(self.root / f"replaced-{number}")
        self._delete_replaced_data(keep_count=_MAX_REPLACED_COUNT)
        self.data_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        self.synchronize_entries()

    def list_replaced_data(self) -> list["MemberDirectory"]:
        """Return a directory for reading each set of data that was moved aside, newest first."""
        numbers = self._list_replaced_numbers()
        return [MemberDirectory(self.root, f"replaced-{number}") for number in numbers]

    def _read_free_bytes(self) -> int:
        existing = next(path for path in (self.root, *self.root.parents) if path.exists())
        return shutil.disk_usage(existing).free

    def _list_replaced_numbers(self) -> list[int]:
        suffixes = (path.name.removeprefix("replaced-") for path in self.root.glob("replaced-*"))
        return sorted((int(suffix) for suffix in suffixes if suffix.isdecimal()), reverse=True)

    def _delete_replaced_data(self, *, keep_count: int) -> None:
        for number in self._list_replaced_numbers()[keep_count:]:
            shutil.rmtree(self.root / f"replaced-{number}")


def _compute_allocated_bytes(directory: Path) -> int:
    """Return the size of the files below `directory`, without etcd's preallocated WAL file."""
    paths = (path for path in directory.rglob("*") if path.suffix != ".tmp")
    total_bytes = 0
    for path in paths:
        with contextlib.suppress(FileNotFoundError):  # A running etcd deletes old snapshots.
            total_bytes += 512 * path.stat().st_blocks
    return total_bytes
