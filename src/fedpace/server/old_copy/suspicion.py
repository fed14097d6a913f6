"""Decides when devices' claims of later versions show that a node has lost history. No I/O.

A device cannot prove that it holds a version, and its firmware may be faulty or meant for another
installation. So a claim counts only if the node could have published that version while this
data was not in use, and no single device can stop the node.
"""

import math

import msgspec

from fedpace.ledger.state import Metadata

# After a start. Devices that hold lost versions check in well before it ends.
SUSPICION_SECONDS = 86400.0
_STOPPING_DEVICE_COUNT = 3
_MAX_UNCONFIRMED_COUNT = 1000
_DISMISSAL_FACTOR = 10
# Rollbacks, and versions that drain a paused node, ignore `minimum_interval_seconds`.
_UNPACED_VERSION_COUNT = 100
_SHORTEST_INTERVAL_SECONDS = 0.001


class _ForeignBase(msgspec.Struct):
    """An upload's base that this node has not offered to the device, with an unknown digest."""

    version: int
    digest: bytes
    is_shared: bool = False  # Whether another device has sent the same one.
    is_verified: bool = False  # Whether the device has sent a correct digest since.


class Suspicion(msgspec.Struct, kw_only=True):
    """Versions above `known_version`, through `last_version`, may have been published and lost."""

    known_version: int = 0
    last_version: int = 0
    end_time_seconds: float = 0.0
    is_copy: bool = False
    claims: dict[str, int] = {}  # The claimed version, by device_id.
    unconfirmed_claims: dict[str, int] = {}  # Likewise. They are reported, but stop nothing.
    foreign_bases: dict[str, _ForeignBase] = {}  # By device_id.
    stop_cause: str = ""
    dismissal_count: int = 0

    def add_downtime(self, metadata: Metadata, downtime_seconds: float, now_seconds: float) -> None:
        """Allow for the versions of `downtime_seconds`, besides those of any earlier downtime."""
        if now_seconds >= self.end_time_seconds:
            self.known_version, self.last_version = metadata.version, 0
            self.is_copy, self.claims, self.unconfirmed_claims = False, {}, {}
            self.foreign_bases = {}
        interval = max(metadata.settings.minimum_interval_seconds, _SHORTEST_INTERVAL_SECONDS)
        version_count = math.ceil(max(downtime_seconds, 0) / interval) + _UNPACED_VERSION_COUNT
        self.last_version = max(self.last_version, metadata.version + version_count)
        self.end_time_seconds = now_seconds + SUSPICION_SECONDS

    def may_be_lost(self, version: int, now_seconds: float) -> bool:
        return (
            now_seconds < self.end_time_seconds
            and self.known_version < version <= self.last_version
        )

    def needs_digest(self, device_id: str, version: int, now_seconds: float) -> bool:
        return (
            self.may_be_lost(version, now_seconds)
            and device_id not in self.foreign_bases
            and len(self.foreign_bases) < _MAX_UNCONFIRMED_COUNT
        )

    def add_foreign_digest(
        self, device_id: str, version: int, digest: bytes, now_seconds: float
    ) -> None:
        """The caller has checked `needs_digest`."""
        self.foreign_bases[device_id] = _ForeignBase(version, digest)
        device_ids = [
            name
            for name, base in self.foreign_bases.items()
            if (base.version, base.digest) == (version, digest)
        ]
        for name in device_ids:
            self.foreign_bases[name].is_shared = len(device_ids) > 1
            self._confirm_base(name, now_seconds)

    def add_correct_digest(self, device_id: str, now_seconds: float) -> None:
        if (base := self.foreign_bases.get(device_id)) is not None:
            base.is_verified = True
            self._confirm_base(device_id, now_seconds)

    def _confirm_base(self, device_id: str, now_seconds: float) -> None:
        """Without `is_copy`, a firmware bug that is later corrected would stop a healthy node."""
        base = self.foreign_bases[device_id]
        if self.is_copy and (base.is_shared or base.is_verified):
            self.add_claim(device_id, base.version, now_seconds, is_confirmed=True)

    def add_claim(
        self, device_id: str, version: int, now_seconds: float, *, is_confirmed: bool
    ) -> bool:
        """Count a version that the device may have from a lost history. Return whether it counts.

        Without `is_confirmed`, the claim has an ordinary explanation too, and is only reported.
        """
        if not self.may_be_lost(version, now_seconds):
            return False
        if not is_confirmed:
            if len(self.unconfirmed_claims) < _MAX_UNCONFIRMED_COUNT:
                self.unconfirmed_claims[device_id] = version
            return False
        self.claims[device_id] = version
        if len(self.claims) >= _STOPPING_DEVICE_COUNT * _DISMISSAL_FACTOR**self.dismissal_count:
            self.stop_cause = self.describe_claims()
        return True

    def describe_claims(self) -> str:
        """Return an empty string if there are none."""
        if not (claims := self.claims or self.unconfirmed_claims):
            return ""
        device_id, version = next(reversed(claims.items()))
        return (
            f"device {device_id!r} holds a version={version} that it did not get from this ledger "
            f"(devices with such a version: {len(claims)})"
        )

    def dismiss_claims(self) -> "Suspicion":
        """Return the state after the operator has declared the data current."""
        return Suspicion(dismissal_count=self.dismissal_count + 1)
