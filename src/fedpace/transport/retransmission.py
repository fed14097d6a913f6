"""Shortens TCP's recovery from a lost packet between nodes; see journal/ledger-path.md.

With a node down, every upload waits for the one remaining peer. Linux retransmits a lost last
packet after at least 200 ms. Devices keep that minimum, which suits their links.
"""

import socket
import sys
from contextlib import suppress

TCP_RTO_MIN_US = 45  # From Linux 6.15 on. It also bounds the delay of acknowledgements.
MINIMUM_TIMEOUT_MICROSECONDS = 20_000


def lower_retransmission_timeout(stream_socket: socket.socket) -> None:
    """Call it before `connect`, or on a listener. It does nothing without the kernel's option."""
    if sys.platform == "linux":
        with suppress(OSError):
            stream_socket.setsockopt(
                socket.IPPROTO_TCP, TCP_RTO_MIN_US, MINIMUM_TIMEOUT_MICROSECONDS
            )
