"""The kernel's statistics of a TCP connection. Every value is 0 where the kernel has none."""

import socket
import struct
import sys
from contextlib import suppress
from typing import NamedTuple

# Of Linux's `struct tcp_info`: tcpi_last_data_sent, tcpi_last_data_recv, tcpi_last_ack_recv,
# tcpi_total_retrans, tcpi_bytes_acked, tcpi_bytes_received, tcpi_min_rtt, tcpi_data_segs_out,
# tcpi_busy_time and tcpi_rwnd_limited.
_FORMAT = struct.Struct("=44xI4xII40xI16xQQ12xI4xI8xQQ")
_UNKNOWN_MICROSECONDS = 2**32 - 1


class TcpInfo(NamedTuple):
    retransmission_count: int = 0
    segment_count: int = 0
    minimum_round_trip_seconds: float = 0.0
    # The time with unacknowledged data, except while the receiver's buffer was full.
    network_seconds: float = 0.0
    transferred_bytes: int = 0  # Received, or sent and acknowledged.
    idle_seconds: float = 0.0  # Since data last arrived, or was both sent and acknowledged.


def read_tcp_info(stream_socket: socket.socket) -> TcpInfo:
    data = b""
    if sys.platform == "linux":
        with suppress(OSError):
            data = stream_socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _FORMAT.size)
    if len(data) < _FORMAT.size:
        return TcpInfo()
    send_age, receive_age, acknowledgement_age, retransmission_count, *rest = _FORMAT.unpack(data)
    acknowledged_bytes, received_bytes, round_trip, segment_count, busy, receiver_limited = rest
    round_trip_seconds = 0.0 if round_trip == _UNKNOWN_MICROSECONDS else round_trip / 1e6
    network_seconds = (busy - receiver_limited) / 1e6
    return TcpInfo(
        retransmission_count,
        segment_count,
        round_trip_seconds,
        network_seconds,
        acknowledged_bytes + received_bytes,
        min(receive_age, max(send_age, acknowledgement_age)) / 1e3,
    )
