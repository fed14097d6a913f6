"""Memory that a node shares with its workers. It needs Linux, and no space on a file system."""

import ctypes
import os

_CLOSE_ON_EXEC = 1  # MFD_CLOEXEC of memfd_create(2).


def create_shared_memory(byte_count: int) -> int:
    """Return the descriptor of `byte_count` zero bytes."""
    # A Python that was built against an old glibc, such as conda-forge's, lacks `os.memfd_create`.
    library = ctypes.CDLL(None, use_errno=True)
    descriptor: int = library.memfd_create(b"fedpace-shared", _CLOSE_ON_EXEC)
    if descriptor < 0:
        raise OSError(ctypes.get_errno(), f"memfd_create: {os.strerror(ctypes.get_errno())}")
    os.ftruncate(descriptor, byte_count)
    return descriptor
