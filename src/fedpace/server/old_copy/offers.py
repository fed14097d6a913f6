"""Remembers which devices have checked in since a start, in constant memory."""

import zlib

_BIT_COUNT = 1 << 23
_MAX_FOREIGN_COUNT = 1000


class OfferFilter:
    """A Bloom filter with one hash. A collision only hides one device's evidence."""

    def __init__(self, start_version: int) -> None:
        self._start_version, self._bits = start_version, bytearray(_BIT_COUNT // 8)
        # By device_id: the highest version that it held before its first check-in.
        self._foreign_versions: dict[str, int] = {}

    def add_device(self, device_id: str, held_version: int) -> None:
        """Record a check-in. Every version above `held_version` may be offered from now on."""
        if len(self._foreign_versions) < _MAX_FOREIGN_COUNT and not (
            held_version <= self._start_version or self.has_device(device_id)
        ):
            self._foreign_versions[device_id] = held_version
        index, bit = _compute_position(device_id)
        self._bits[index] |= 1 << bit

    def may_have_offered(self, device_id: str, version: int) -> bool:
        """False means that the device did not learn of `version` from this ledger's check-ins."""
        return version <= self._start_version or (
            self.has_device(device_id) and version > self._foreign_versions.get(device_id, 0)
        )

    def has_device(self, device_id: str) -> bool:
        index, bit = _compute_position(device_id)
        return bool(self._bits[index] >> bit & 1)


def _compute_position(device_id: str) -> tuple[int, int]:
    return divmod(zlib.crc32(device_id.encode()) % _BIT_COUNT, 8)
