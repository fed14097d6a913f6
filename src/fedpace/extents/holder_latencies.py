"""Orders an extent's holders by their distance from this node."""

import math
import time
from collections import defaultdict, deque
from collections.abc import Sequence
from dataclasses import dataclass, field

# Holders that answer within this time are equally near, so a local network keeps its even load.
_NEAR_SECONDS = 0.01
# So are those within this ratio of the nearest. A change of holders costs new connections.
_EQUAL_LATENCY_RATIO = 1.5
# The fastest of these is the latency. Others include a handshake or a queue.
_SAMPLE_COUNT = 8
_SAMPLE_LIFETIME_SECONDS = 60.0
# While no holder is near, each of the others gets one of this many reads, to be measured again.
_PROBE_INTERVAL_COUNT = 32


@dataclass
class _Samples:
    durations: deque[float] = field(default_factory=lambda: deque(maxlen=_SAMPLE_COUNT))
    expiry_time: float = 0.0
    remaining_skip_count: int = 0  # Reads that go to another distant holder before the next probe.


class HolderLatencies:
    """It learns from the reads that happen anyway."""

    def __init__(self) -> None:
        self._samples: defaultdict[str, _Samples] = defaultdict(_Samples)

    def record_duration(self, name: str, duration_seconds: float) -> None:
        samples, now = self._samples[name], time.monotonic()
        if now >= samples.expiry_time:
            samples.durations.clear()
        samples.durations.append(duration_seconds)
        samples.expiry_time = now + _SAMPLE_LIFETIME_SECONDS

    def sort_holders(self, names: Sequence[str]) -> list[str]:
        """Return the order for one read. Equally near holders keep their order in `names`."""
        latencies = {name: self._get_latency(name) for name in names}
        lowest_latency = min(latencies.values(), default=math.inf)
        limit_seconds = max(_NEAR_SECONDS, _EQUAL_LATENCY_RATIO * lowest_latency)
        if not _NEAR_SECONDS < lowest_latency < math.inf:  # Unmeasured holders count as near.
            return sorted(names, key=lambda name: limit_seconds < latencies[name] < math.inf)
        ordered_names = sorted(names, key=lambda name: max(latencies[name], limit_seconds))
        for name in ordered_names[1:]:
            samples = self._samples[name]
            samples.remaining_skip_count -= 1
            if samples.remaining_skip_count < 0:
                samples.remaining_skip_count = _PROBE_INTERVAL_COUNT - 1
                return sorted(ordered_names, key=lambda item: item != name)
        return ordered_names

    def _get_latency(self, name: str) -> float:
        samples = self._samples[name]
        return min(samples.durations) if time.monotonic() < samples.expiry_time else math.inf
