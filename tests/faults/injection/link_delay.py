"""Delays the packets of a TUN device. It runs as a program, since some kernels lack netem."""

import contextlib
import fcntl
import os
import select
import struct
import sys
import time
from collections import deque

DEVICE_NAME = "delay0"
_TUNSETIFF, _IFF_TUN, _IFF_NO_PI = 0x400454CA, 0x0001, 0x1000
_READ_BATCH_SIZE = 64


def relay_packets(delay_seconds: float) -> None:
    descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    request = struct.pack("16sH", DEVICE_NAME.encode(), _IFF_TUN | _IFF_NO_PI)
    fcntl.ioctl(descriptor, _TUNSETIFF, request)
    packets = deque[tuple[float, bytes]]()
    while True:
        timeout_seconds = max(packets[0][0] - time.monotonic(), 0) if packets else None
        select.select([descriptor], [], [], timeout_seconds)
        with contextlib.suppress(BlockingIOError):
            for _ in range(_READ_BATCH_SIZE):
                packets.append((time.monotonic() + delay_seconds, os.read(descriptor, 1 << 16)))
        while packets and packets[0][0] <= time.monotonic():
            os.write(descriptor, packets.popleft()[1])


if __name__ == "__main__":
    relay_packets(float(sys.argv[1]))
