"""Guarantee 38: a release reaches only its stages, and an abort or a promotion reaches everyone."""

import bisect
import hashlib

from tests.faults.checks.evidence import Evidence, Verdict
from tests.faults.history import CANARY_PERCENT, LABELLED_DEVICE_IDS

_LABELLED_IDS = frozenset(LABELLED_DEVICE_IDS)


def check_channels(evidence: Evidence) -> Verdict:
    """38. Guarantee 10 covers each single device, whatever its labels and channel."""
    verdict = Verdict()
    records = [item for item in evidence.history.records if item.action == "promote"]
    released_versions = {item.version for item in records}
    abort_versions = _check_aborts(evidence, verdict)
    stable_versions = {0, *abort_versions, *(item.version for item in records if not item.stage)}
    ends, highest_versions, canary_count = [-1.0], [0], 0
    for request in evidence.requests:
        if (version := request.response.inference_version) is None:
            continue
        can_be_canary = _can_be_canary(request.device_id)
        canary_count += version not in stable_versions
        verdict.require(
            version in stable_versions or (can_be_canary and version in released_versions),
            "a device got a version that was not released to it",
            request,
        )
        # An abort counts as soon as any answer's current version includes it.
        received_version = evidence.get_received_version(request.start)
        minimum_version = max(
            highest_versions[bisect.bisect_left(ends, request.start) - 1],
            max((item for item in abort_versions if item <= received_version), default=0),
        )
        verdict.require(
            version >= minimum_version,
            "a version precedes the stable one",
            minimum_version,
            request,
        )
        if not can_be_canary:
            ends.append(request.end)
            highest_versions.append(max(highest_versions[-1], version))
    verdict.require(canary_count, "no device got a version that was later aborted")
    verdict.require(released_versions & stable_versions, "no version became stable")
    return verdict


def _check_aborts(evidence: Evidence, verdict: Verdict) -> list[int]:
    """Return the versions that republish stable weights."""
    rows = [row for row in evidence.history.versions if row.reissued_version is not None]
    stable_version, remaining_rows = 0, list(rows)
    for record in evidence.history.records:
        if record.action == "promote" and not record.stage:
            stable_version = record.version or 0
        elif record.action == "abort":
            verdict.require(remaining_rows, "an abort published no version", record)
            if not remaining_rows:
                break
            row, source = remaining_rows.pop(0), evidence.versions[stable_version]
            parent, copy = (evidence.versions.get(row.version + step) for step in (-1, 1))
            verdict.require(
                row.served_digest == source.served_digest and row.version > (record.version or 0),
                "an abort did not publish the stable weights under a higher number",
                row,
                source,
            )
            verdict.require(
                parent
                and copy
                and (parent.digest, parent.served_digest) == (copy.digest, copy.served_digest)
                and not (row.rejected_count or copy.rejected_count),
                "an abort changed the training",
                parent,
                copy,
            )
            stable_version = row.version
    verdict.require(
        not remaining_rows, "a version was republished without an abort", remaining_rows
    )
    return [row.version for row in rows]


def _can_be_canary(device_id: str) -> bool:
    digest = hashlib.blake2b(device_id.encode(), digest_size=16).digest()
    position = int.from_bytes(digest[:8], "little", signed=True) / 2**64 + 0.5
    return device_id in _LABELLED_IDS or position < CANARY_PERCENT / 100
