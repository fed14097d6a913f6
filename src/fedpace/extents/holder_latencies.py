"""Orders an extent's holders by their distance from this node."""

import time
from collections import defaultdict, deque
from collections.abc import Sequence
from dataclasses import dataclass, field

# Holders that answer within this time are equally near, so a local network keeps its even load.
_NEAR_SECONDS = 0.01
# The fastest of these is the latency. Others include a handshake or a queue.
_SAMPLE_COUNT = 8
_SAMPLE_LIFETIME_SECONDS = 60.0
# While no holder is near, each of the others gets one of this many reads, to be measured again.
_PROBE_INTERVAL_COUNT = 32


@dataclass
class _Samples:
    durations: deque[float] = field(default_factory=lambda: deque(maxlen=_SAMPLE_COUNT))
    expiry_time: float = 0.0
    skipped_count: int = 0  # Reads that went to another distant holder since the last probe.


class HolderLatencies:
    """It learns from the reads that happen anyway. A holder without a sample counts as near."""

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
        ordered_names = sorted(names, key=self._get_latency)
        if ordered_names and self._get_latency(ordered_names[0]) > _NEAR_SECONDS:
            for name in ordered_names[1:]:
                samples = self._samples[name]
                samples.skipped_count = (samples.skipped_count + 1) % _PROBE_INTERVAL_COUNT
                if samples.skipped_count == 0:
                    return sorted(ordered_names, key=lambda item: item != name)
        return ordered_names

    def _get_latency(self, name: str) -> float:
        samples = self._samples[name]
        if time.monotonic() >= samples.expiry_time:
            return _NEAR_SECONDS
        return max(min(samples.durations), _NEAR_SECONDS)
