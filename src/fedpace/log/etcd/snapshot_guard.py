"""Stops a member that serves clients before it can install a snapshot from the leader.

etcd would answer from the received database at once, although it may lack records in a way that
only a second member reveals. etcd renames a snapshot when it has arrived, and Linux can send a
signal within that call. So the guard also works while the supervisor is paused.
"""

import fcntl
import os
import signal
from pathlib import Path

import structlog

_logger = structlog.get_logger()


class SnapshotGuard:
    def __init__(self, snapshot_directory: Path) -> None:
        self._directory = snapshot_directory
        self._descriptor: int | None = None
        self._earlier_paths: set[Path] = set()

    def enable(self, process_id: int) -> None:
        """Kill the process at the next rename in the directory."""
        if self._descriptor is not None:
            return
        self._earlier_paths = self._list_snapshots()
        self._descriptor = os.open(self._directory, os.O_RDONLY | os.O_DIRECTORY)
        try:
            fcntl.fcntl(self._descriptor, fcntl.F_SETOWN, process_id)
            fcntl.fcntl(self._descriptor, fcntl.F_SETSIG, signal.SIGKILL)
            fcntl.fcntl(self._descriptor, fcntl.F_NOTIFY, fcntl.DN_RENAME)
        except (AttributeError, OSError) as error:  # Only Linux has these constants.
            self.disable()
            _logger.warning("etcd's snapshots are checked only after their use", reason=str(error))

    def disable(self) -> None:
        if self._descriptor is not None:
            os.close(self._descriptor)
            self._descriptor = None

    def delete_refused_snapshots(self) -> bool:
        """Return whether the process was killed for a snapshot. Raft has not seen that file."""
        if self._descriptor is None:
            return False
        paths = self._list_snapshots() - self._earlier_paths
        for path in paths:
            path.unlink()
        return bool(paths)

    def _list_snapshots(self) -> set[Path]:
        return set(self._directory.glob("*.snap.db"))
