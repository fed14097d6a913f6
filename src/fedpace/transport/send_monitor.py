"""How late the network delivers a process's large messages to its peers.

A short queue drops packets without much delay, and the retransmissions starve the payload copies.
The kernel counts only the time with unacknowledged data, so a peer's disk and cores add nothing.
"""

import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field

from fedpace.transport.tcp_info import TcpInfo

_MINIMUM_BYTES = 4096
# A message is on time within the round trips of a slow start, and the time of its bytes.
_ROUND_TRIP_COUNT, _BYTES_PER_SECOND = 8, 20e6
_MAX_SAMPLE_AGE_SECONDS, _MAX_LOSS_AGE_SECONDS = 0.5, 2.0
_LOSS_SEGMENT_COUNT = 1000  # The lost share is an average over about this many segments.


@dataclass(eq=False)
class _Send:
    read_info: Callable[[], TcpInfo]
    start: TcpInfo
    byte_count: int

    def compute_late_seconds(self, info: TcpInfo) -> float:
        expected_seconds = self.byte_count / _BYTES_PER_SECOND
        expected_seconds += _ROUND_TRIP_COUNT * info.minimum_round_trip_seconds
        return max(0.0, info.network_seconds - self.start.network_seconds - expected_seconds)


@dataclass
class _Destination:
    sends: list[_Send] = field(default_factory=list)  # In progress, oldest first.
    late_seconds: float = 0.0
    end_time: float = 0.0


class SendMonitor:
    def __init__(self, get_time: Callable[[], float] = time.monotonic) -> None:
        self._get_time = get_time
        self._destinations: defaultdict[str, _Destination] = defaultdict(_Destination)
        self._lost_share, self._end_time = 0.0, 0.0

    @contextmanager
    def measure_send(
        self, node_name: str, byte_count: int, read_info: Callable[[], TcpInfo]
    ) -> Iterator[None]:
        if byte_count < _MINIMUM_BYTES:
            yield
            return
        destination = self._destinations[node_name]
        destination.sends.append(send := _Send(read_info, read_info(), byte_count))
        try:
            yield
        finally:
            destination.sends.remove(send)
        info, now = read_info(), self._get_time()
        seconds = send.compute_late_seconds(info)
        if now - destination.end_time < _MAX_SAMPLE_AGE_SECONDS:
            seconds = (seconds + destination.late_seconds) / 2
        destination.late_seconds, destination.end_time = seconds, now
        segment_count = info.segment_count - send.start.segment_count
        lost_count = info.retransmission_count - send.start.retransmission_count
        if segment_count > 0:
            weight = min(segment_count / _LOSS_SEGMENT_COUNT, 1.0)
            self._lost_share += weight * (lost_count / segment_count - self._lost_share)
            self._end_time = now

    def get_lost_share(self) -> float:
        """It counts only messages that were answered, so none to a dead peer."""
        return (
            self._lost_share if self._get_time() - self._end_time < _MAX_LOSS_AGE_SECONDS else 0.0
        )

    def read_late_seconds(self) -> float:
        """Return the least lateness of any peer, so that one bad link limits no other node."""
        now, values = self._get_time(), list[float]()
        for destination in self._destinations.values():
            samples = [
                item.compute_late_seconds(item.read_info()) for item in destination.sends[:1]
            ]
            if now - destination.end_time < _MAX_SAMPLE_AGE_SECONDS:
                samples.append(destination.late_seconds)
            if samples:
                values.append(max(samples))
        return min(values, default=0.0)
