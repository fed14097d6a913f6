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


class Suspicion(msgspec.Struct, kw_only=True):
    """Versions above `known_version`, through `last_version`, may have been published and lost."""

    known_version: int = 0
    last_version: int = 0
    end_time_seconds: float = 0.0
    is_copy: bool = False
    claims: dict[str, int] = {}  # The claimed version, by device_id.
    unconfirmed_claims: dict[str, int] = {}  # Likewise. They are reported, but stop nothing.
    stop_cause: str = ""
    dismissal_count: int = 0

    def add_downtime(self, metadata: Metadata, downtime_seconds: float, now_seconds: float) -> None:
        """Allow for the versions of `downtime_seconds`, besides those of any earlier downtime."""
        if now_seconds >= self.end_time_seconds:
            self.known_version, self.last_version = metadata.version, 0
            self.is_copy, self.claims, self.unconfirmed_claims = False, {}, {}
        interval = max(metadata.settings.minimum_interval_seconds, _SHORTEST_INTERVAL_SECONDS)
        version_count = math.ceil(max(downtime_seconds, 0) / interval) + _UNPACED_VERSION_COUNT
        self.last_version = max(self.last_version, metadata.version + version_count)
        self.end_time_seconds = now_seconds + SUSPICION_SECONDS

    def add_claim(
        self, device_id: str, version: int, now_seconds: float, *, is_confirmed: bool
    ) -> bool:
        """Count a version that the device may have from a lost history. Return whether it counts.

        Without `is_confirmed`, the claim has an ordinary explanation too, and is only reported.
        """
        if (
            now_seconds >= self.end_time_seconds
            or not self.known_version < version <= self.last_version
        ):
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
