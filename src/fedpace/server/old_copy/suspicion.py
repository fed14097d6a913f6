"""Decides when devices' claims of later versions show that a node has lost history. No I/O.

A device cannot prove that it holds a version, and its firmware may be faulty or meant for another
installation. So a claim counts only if the node could have published that version while this
data was not in use, and one device is enough only if the directory is known to be a copy.
"""

import math

import msgspec

from fedpace.ledger.state import Metadata

# After a start. Devices that hold lost versions check in well before it ends.
SUSPICION_SECONDS = 86400.0
# For a restored snapshot of a disk or virtual machine, which looks like any restart.
_DEVICE_COUNT_WITHOUT_COPY = 3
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
    stop_cause: str = ""
    dismissal_count: int = 0

    def add_downtime(self, metadata: Metadata, downtime_seconds: float, now_seconds: float) -> None:
        """Allow for the versions of `downtime_seconds`, besides those of any earlier downtime."""
        if now_seconds >= self.end_time_seconds:
            self.known_version, self.last_version = metadata.version, 0
            self.is_copy, self.claims = False, {}
        interval = max(metadata.settings.minimum_interval_seconds, _SHORTEST_INTERVAL_SECONDS)
        version_count = math.ceil(max(downtime_seconds, 0) / interval) + _UNPACED_VERSION_COUNT
        self.last_version = max(self.last_version, metadata.version + version_count)
        self.end_time_seconds = now_seconds + SUSPICION_SECONDS

    def add_claim(
        self, device_id: str, version: int, now_seconds: float, *, has_other_digest: bool
    ) -> None:
        """Count a version that is above the current one, or that has another digest here."""
        if (
            now_seconds >= self.end_time_seconds
            or not self.known_version < version <= self.last_version
            # Faulty firmware sends wrong digests on all of its devices, at any time.
            or (has_other_digest and not self.is_copy)
        ):
            return
        self.claims[device_id] = version
        device_count = 1 if self.is_copy else _DEVICE_COUNT_WITHOUT_COPY
        if len(self.claims) >= device_count * _DISMISSAL_FACTOR**self.dismissal_count:
            self.stop_cause = self.describe_claims()

    def describe_claims(self) -> str:
        device_id, version = next(reversed(self.claims.items()))
        return (
            f"device {device_id!r} holds a version={version} that this ledger lacks "
            f"(devices with such a version: {len(self.claims)})"
        )

    def dismiss_claims(self) -> "Suspicion":
        """Return the state after the operator has declared the data current."""
        return Suspicion(dismissal_count=self.dismissal_count + 1)
