"""A growable matrix in memory that several processes map."""

import mmap
import os
import tempfile
from multiprocessing import reduction
from typing import Any

import numpy as np
from numpy.typing import DTypeLike, NDArray


class SharedMatrix:
    """Pass it to a process as an argument. Only the process that created it may make it grow.

    Its file has no name, so the memory is released when the processes end, however they end.
    """

    def __init__(self, column_count: int, dtype: DTypeLike) -> None:
        self._descriptor = _create_anonymous_file()
        self._array: NDArray[Any] = np.empty((0, column_count), dtype)

    def __getstate__(self) -> tuple[Any, NDArray[Any]]:
        return reduction.DupFd(self._descriptor), self._array[:0]

    def __setstate__(self, state: tuple[Any, NDArray[Any]]) -> None:
        self._descriptor, self._array = state[0].detach(), state[1]

    def map_rows(self, row_count: int) -> NDArray[Any]:
        """Return the matrix, with at least `row_count` rows. Unused rows take no memory."""
        if row_count > len(self._array):
            column_count, dtype = self._array.shape[1], self._array.dtype
            byte_count = row_count * column_count * dtype.itemsize
            if os.fstat(self._descriptor).st_size < byte_count:
                os.ftruncate(self._descriptor, 2 * byte_count)
            memory = mmap.mmap(self._descriptor, 0)
            self._array = np.frombuffer(memory, dtype).reshape(-1, column_count)
        return self._array

    def close(self) -> None:
        os.close(self._descriptor)


def _create_anonymous_file() -> int:
    # Unlike a temporary file, a memfd is not written back to disk. Unlike /dev/shm, it is not
    # limited to 64 MiB in a container.
    if hasattr(os, "memfd_create"):
        return os.memfd_create("fedpace-simulation")
    with tempfile.TemporaryFile() as file:
        return os.dup(file.fileno())
