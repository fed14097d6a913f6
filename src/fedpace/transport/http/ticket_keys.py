"""The key of TLS session tickets, which all processes of a node share.

A device's next connection reaches any worker, and resumes only if that one can decrypt its ticket.
The key also decrypts recorded TLS 1.2 sessions, so it is random, is never stored, and is replaced
periodically. See journal/worker-cpu.md.
"""

import _ssl
import asyncio
import ctypes
import secrets
import ssl
import sys
from collections.abc import Callable
from typing import Any, NoReturn


class TicketKey(ctypes.Structure):
    """OpenSSL's format. It can be a field of shared memory."""

    _fields_ = (
        ("name", ctypes.c_uint8 * 16),
        ("hmac_key", ctypes.c_uint8 * 32),
        ("aes_key", ctypes.c_uint8 * 32),
    )

    def randomize_bytes(self) -> None:
        """A reader that sees half of this change only fails to resume one session."""
        memoryview(self).cast("B")[:] = secrets.token_bytes(ctypes.sizeof(self))


# Twice the lifetime of a ticket. Each rotation costs every device one full handshake.
ROTATION_SECONDS = 4 * 3600.0
_SET_TICKET_KEYS = 59  # SSL_CTRL_SET_TLSEXT_TICKET_KEYS.
# Up to this release, the SSL_CTX pointer is known to be the first field of an SSLContext.
_MAX_PYTHON_VERSION = (3, 14)


def _load_control_function() -> Callable[..., Any] | None:
    """Return SSL_CTX_ctrl of the OpenSSL that `ssl` uses. `ssl` has no call for ticket keys."""
    is_supported = (
        sys.implementation.name == "cpython"
        and sys.version_info[:2] <= _MAX_PYTHON_VERSION
        # In a static build, a symbol of that name could belong to another copy of OpenSSL.
        and hasattr(_ssl, "__file__")
    )
    if not is_supported or not hasattr(library := ctypes.PyDLL(_ssl.__file__), "SSL_CTX_ctrl"):
        return None
    library.SSL_CTX_ctrl.argtypes = ctypes.c_void_p, ctypes.c_int, ctypes.c_long, ctypes.c_char_p
    return library.SSL_CTX_ctrl


_control_context = _load_control_function()


def set_ticket_key(context: ssl.SSLContext, key: bytes) -> None:
    """`context` keeps its own random key if `key` is all zeros, or the interpreter is unknown."""
    if _control_context is not None and any(key):
        pointer = ctypes.c_void_p.from_address(id(context) + object.__basicsize__)
        _control_context(pointer, _SET_TICKET_KEYS, len(key), key)


async def rotate_ticket_key(key: TicketKey) -> NoReturn:
    while True:
        await asyncio.sleep(ROTATION_SECONDS)
        key.randomize_bytes()
