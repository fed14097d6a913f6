"""The bytes of the host's link, and those that are this process's own."""

from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path


@dataclass(slots=True)
class _Counter:
    byte_count: int = 0


# What this process's streams have received, and begun to send, since `LinkSignal` took the count.
stream_counter = _Counter()


class InterfaceCounter:
    """Counts the busiest interface of each interval, since a bond or tunnel repeats its bytes."""

    def __init__(self, path: Path = Path("/proc/net/dev")) -> None:
        self._path, self._totals = path, [0, 0]
        self._counts: dict[tuple[str, int], int] = {}  # By interface and direction.

    def read_totals(self) -> tuple[int, int]:
        """Return the bytes received and sent since the first call, without loopback."""
        counts = {}
        with suppress(OSError, ValueError, IndexError):
            for line in self._path.read_text().splitlines()[2:]:
                name, _, text = line.rpartition(":")
                if name.strip() != "lo":
                    fields = text.split()
                    counts[name, 0], counts[name, 1] = int(fields[0]), int(fields[8])
        increases = [0, 0]
        for key, count in counts.items():
            increases[key[1]] = max(increases[key[1]], count - self._counts.get(key, count))
        self._counts = counts
        self._totals = [sum(pair) for pair in zip(self._totals, increases, strict=True)]
        return self._totals[0], self._totals[1]
