"""Decides what follows from devices' positions and claims. No I/O; time is an argument.

A signed position stops a node. Firmware without one can only claim a version, and may be faulty.
Such claims stop a node whose files were also copied. Otherwise the ledger skips the version numbers
that it may have lost, which keeps promises about versions if they are true, and costs only the jobs
in progress if they are false.
"""

from fedpace.ledger.state import Metadata
from fedpace.server.stale_data.next_version import compute_skip_version
from fedpace.server.stale_data.positions import PositionSigner

# Evidence is reported for this long, and a wrong digest counts for this long after a start.
EVIDENCE_SECONDS = 86400.0
_CLAIMING_DEVICE_COUNT = 3
_MAX_CLAIM_COUNT = 1000
_MINIMUM_DISTINCT_BYTE_COUNT = 20  # A SHA-256 has 30 on average; zeroed or erased memory has one.


class StaleDataEvidence:
    """The node must stop once `stop_cause` is set."""

    def __init__(
        self, root_secret: bytes, metadata: Metadata, dismissal_count: int, now_seconds: float
    ) -> None:
        self.stop_cause = self._skip_cause = ""
        # The ledger time of the first start after a file copy, unless an operator has confirmed it.
        self.copy_time_seconds: float | None = None
        self._is_embedded = not any(member.is_voter for member in metadata.members.values())
        identity, export_end = metadata.installation_id, metadata.runs.export_end
        self.signer = PositionSigner(
            root_secret, identity, metadata.get_import_time(), dismissal_count
        )
        self._export_signer = export_end and PositionSigner(
            root_secret, identity, export_end.import_time_seconds, 0
        )
        self._start_version, self._start_seconds = metadata.version, now_seconds
        # The last skip at the start, and when `_skip_cause` was set.
        self._start_skip = self._previous_skip = metadata.runs.last_skip
        # By device_id: the version and digest that it claims, or None for any later version.
        self._claims: dict[str, tuple[int, bytes] | None] = {}
        self._description, self._description_seconds = "", 0.0

    def add_position(self, metadata: Metadata, device_id: str, text: str, now: float) -> bool:
        """Return whether the device must get no answer yet, since it holds lost history."""
        if (position := self.signer.verify_position(text)) is not None:
            if not position.is_lost(metadata):
                return False
            cause = f"was given sequence={position.sequence} of a history that this ledger lacks"
            if self._is_embedded:
                self.stop_cause = f"device {device_id!r} {cause}, at version={position.version}"
                return True
        else:
            position = self._export_signer.verify_position(text) if self._export_signer else None
            if position is None or (end := metadata.runs.export_end) is None:
                return False
            inference_version = position.version - position.withheld_count
            if position.version <= end.version and inference_version <= end.inference_version:
                return False
            cause = (
                f"was served inference_version={inference_version} after the export, so the import "
                "lacks a rollback, a pin or a change of settings"
            )
        self._record_evidence(f"device {device_id!r} {cause}", now)
        if (skip := metadata.runs.last_skip) is not None and position.version < skip.version:
            return False
        self._skip_cause, self._previous_skip = self._description, skip
        return True

    def add_version(self, metadata: Metadata, device_id: str, version: int, now: float) -> bool:
        """Return whether the device may hold `version` from lost history, which is then later."""
        # A cluster's nodes catch up from each other, so only a move can lose its versions.
        can_be_stale = self._is_embedded or metadata.runs.export_end is not None
        if not (can_be_stale and metadata.version < version < compute_skip_version(metadata, now)):
            return False
        self._add_claim(metadata, device_id, None, f"the later version={version}", now)
        return True

    def add_digest(
        self, metadata: Metadata, device_id: str, version: int, digest: bytes, now: float
    ) -> None:
        """Take an upload's base. Another digest may mean that its number has been reused."""
        entry = metadata.versions.get(version)
        if (
            entry is not None
            and digest != entry.training.digest
            and version > self._start_version
            and now < self._start_seconds + EVIDENCE_SECONDS
            and device_id not in self._claims
            and len(self._claims) < _MAX_CLAIM_COUNT
            and sorted(digest) != sorted(entry.training.digest)  # Another byte order.
            and _is_unknown_digest(metadata, digest)
        ):
            description = f"another digest of version={version}"
            self._add_claim(metadata, device_id, (version, digest), description, now)

    def is_recent_copy(self, now_seconds: float) -> bool:
        copy_seconds = self.copy_time_seconds
        return copy_seconds is not None and now_seconds < copy_seconds + EVIDENCE_SECONDS

    def get_skip_cause(self, metadata: Metadata) -> str:
        """Return why a skip is due, or an empty string. Any node's skip satisfies the request."""
        return self._skip_cause if metadata.runs.last_skip == self._previous_skip else ""

    def describe_evidence(self, metadata: Metadata, now_seconds: float) -> str:
        """Return an empty string if there is none, or if it is over a day old."""
        skip = metadata.runs.last_skip
        if skip is not None and now_seconds < skip.time_seconds + EVIDENCE_SECONDS:
            return f"{skip.cause}; the ledger has skipped to version={skip.version}"
        is_recent = now_seconds < self._description_seconds + EVIDENCE_SECONDS
        return self._description if is_recent else ""

    def _add_claim(
        self,
        metadata: Metadata,
        device_id: str,
        claim: tuple[int, bytes] | None,
        description: str,
        now_seconds: float,
    ) -> None:
        self._record_evidence(f"device {device_id!r} claims {description}", now_seconds)
        # After one skip, nothing that was lost before this start can be reused.
        if metadata.runs.last_skip != self._start_skip or self._skip_cause:
            return
        self._claims[device_id] = claim
        if list(self._claims.values()).count(claim) < _CLAIMING_DEVICE_COUNT:
            return
        cause = f"{self._description}, and two other devices agree"
        if self.is_recent_copy(now_seconds):  # A skip would restore no lost revocation.
            self.stop_cause = f"its files were copied, {cause}"
        else:
            self._skip_cause = cause

    def _record_evidence(self, description: str, now_seconds: float) -> None:
        self._description, self._description_seconds = description, now_seconds


def _is_unknown_digest(metadata: Metadata, digest: bytes) -> bool:
    """Return whether `digest` can be the SHA-256 of weights that this ledger lacks."""
    return len(set(digest)) >= _MINIMUM_DISTINCT_BYTE_COUNT and not any(
        digest == weights.digest or (weights.compact and digest == weights.compact.digest)
        for entry in reversed(metadata.versions.values())
        for weights in (entry.training, entry.inference)
    )
