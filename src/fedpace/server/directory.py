"""The layout of a node's directory, and the lock that gives one process its data."""

import fcntl
from collections.abc import Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path

import filelock

from fedpace.errors import InputError
from fedpace.runtime.durability import create_directory

_LOCK_NAME = "lock"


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
        return filelock.FileLock(directory.data_directory / _LOCK_NAME).acquire(blocking=False)
    except filelock.Timeout:
        raise _create_lock_error(directory) from None


@contextmanager
def lock_directory_for_reading(directory: NodeDirectory) -> Iterator[None]:
    """Like `lock_directory`, but it writes nothing, so the disk may be read-only."""
    with ExitStack() as stack:
        with suppress(FileNotFoundError):  # A running node has created the file.
            file = stack.enter_context((directory.data_directory / _LOCK_NAME).open("rb"))
            try:
                fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
            except BlockingIOError:
                raise _create_lock_error(directory) from None
        yield


def _create_lock_error(directory: NodeDirectory) -> InputError:
    return InputError(f"{directory.data_directory} is locked by a running node")
