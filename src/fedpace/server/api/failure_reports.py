"""The failures that a check-in reports, and which version the code `inference` refers to.

Firmware of release 0.4.0 names no version. Its failure counts against a release unless the device
provably has not been offered that release, since a false abort is safer than a false promotion.
"""

from collections.abc import Mapping
from contextlib import suppress

from fedpace.protocol.messages import (
    FAILED_VERSION_HEADER,
    HIGHEST_VERSION_HEADER,
    POSITION_HEADER,
    FailureCode,
    parse_failure_codes,
)
from fedpace.protocol.reasons import RefusedError
from fedpace.rollout.failures import ANY_VERSION
from fedpace.server.services import Services
from fedpace.transport.http.messages import parse_integer

# Twice a fleet of 120,000, in about 17 MB. Beyond it, every device counts as offered.
_MAX_OFFERED_DEVICE_COUNT = 250_000


class FailureReports:
    def __init__(self, services: Services) -> None:
        self._services, self._replica = services, services.replica
        # The devices that this node has offered the release of `_release_version`. None: unknown,
        # as for a release that began before this process.
        self._offered_hashes: set[int] | None = None
        self._release_version = self._replica.state.metadata.get_highest_served_version()

    def record_canary_offer(self, version: int, device_id: str) -> None:
        """Only an embedded node gives every answer, so a cluster relies on positions."""
        if not self._replica.is_embedded:
            return
        if version != self._release_version:
            self._release_version, self._offered_hashes = version, set()
        if self._offered_hashes is not None:
            self._offered_hashes.add(hash(device_id))
            if len(self._offered_hashes) > _MAX_OFFERED_DEVICE_COUNT:
                self._offered_hashes = None

    def add_failures(self, device_id: str, headers: Mapping[str, str]) -> None:
        """Call it before `record_canary_offer`. `headers` must have FAILURE_HEADER."""
        codes, versions = parse_failure_codes(headers), ANY_VERSION
        if (text := headers.get(FAILED_VERSION_HEADER)) is not None:
            version = parse_integer(FAILED_VERSION_HEADER, text)
            versions = range(version, version + 1)
        elif FailureCode.INFERENCE in codes:
            versions = range(self._bound_offered_version(device_id, headers) + 1)
        if codes != {FailureCode.INFERENCE}:
            metadata, now_seconds = self._replica.state.metadata, self._replica.clock.get_time()
            self._services.activity.failed_jobs.record_failure(metadata, device_id, now_seconds)
        for code in codes:
            self._services.activity.failures.add_failure(
                self._replica.state, device_id, code, versions
            )

    def _bound_offered_version(self, device_id: str, headers: Mapping[str, str]) -> int:
        """Return an upper bound of the inference versions in the device's earlier answers."""
        metadata, guard = self._replica.state.metadata, self._services.stale_data_guard
        bounds = [metadata.get_highest_served_version()]
        if self._replica.is_embedded and (
            bounds[0] != self._release_version
            or (self._offered_hashes is not None and hash(device_id) not in self._offered_hashes)
        ):
            bounds.append(metadata.inference_version)
        if (version := guard.find_offered_version(headers.get(POSITION_HEADER, ""))) is not None:
            bounds.append(version)
        with suppress(KeyError, RefusedError):  # The header is optional and advisory.
            bounds.append(parse_integer(HIGHEST_VERSION_HEADER, headers[HIGHEST_VERSION_HEADER]))
        return min(bounds)
