"""The layout of a node's directory, and the lock that gives one process its data."""

from contextlib import AbstractContextManager
from dataclasses import dataclass
from pathlib import Path

import filelock

from fedpace.errors import InputError
from fedpace.runtime.durability import create_directory


@dataclass(frozen=True)
class NodeDirectory:
    """`node.toml` and `credentials/` define the node. Everything it writes is under `data/`."""

    root: Path

    @property
    def config_path(self) -> Path:
        return self.root / "node.toml"

    @property
    def credentials_directory(self) -> Path:
        return self.root / "credentials"

    @property
    def data_directory(self) -> Path:
        return self.root / "data"

    @property
    def files_directory(self) -> Path:
        return self.data_directory / "files"

    @property
    def sqlite_path(self) -> Path:
        return self.data_directory / "ledger.sqlite"

    @property
    def etcd_directory(self) -> Path:
        return self.data_directory / "etcd"

    @property
    def spool_directory(self) -> Path:
        return self.data_directory / "spool"

    @property
    def clock_path(self) -> Path:
        """The ledger time at which the node last ran."""
        return self.data_directory / "clock.json"

    @property
    def bootstrap_path(self) -> Path:
        """The first manifest. Initialization writes it, and the first start consumes it."""
        return self.data_directory / "bootstrap"

    @property
    def replaced_path(self) -> Path:
        """Exists once the node has read in the ledger that its name has moved to another host."""
        return self.data_directory / "replaced"


def lock_directory(directory: NodeDirectory) -> AbstractContextManager[object]:
    """Lock the data directory until the returned context exits."""
    create_directory(directory.data_directory)
    try:
        return filelock.FileLock(directory.data_directory / "lock").acquire(blocking=False)
    except filelock.Timeout:
        raise InputError(f"{directory.data_directory} is locked by a running node") from None
