"""The key of TLS session tickets, which all processes of a node share.

A device's next connection reaches any worker, and resumes only if that one can decrypt its ticket.
The key also decrypts recorded TLS 1.2 sessions, so it is random, is never stored, and is replaced
periodically. See journal/worker-cpu.md.
"""

import asyncio
import ctypes
import secrets
from typing import NoReturn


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


async def rotate_ticket_key(key: TicketKey) -> NoReturn:
    while True:
        await asyncio.sleep(ROTATION_SECONDS)
        key.randomize_bytes()
