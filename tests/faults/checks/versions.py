"""Guarantees 6, 7, 8 and 10: versions only increase and are reproducible."""

import bisect
import itertools
import math

from tests.faults.checks.evidence import Evidence, Verdict
from tests.faults.history import CHANNEL_GUARANTEE


def check_version_order(evidence: Evidence) -> Verdict:
    """6. Version numbers strictly increase, and each has one digest."""
    verdict = Verdict()
    for previous, row in itertools.pairwise(evidence.history.versions):
        verdict.require(previous.version < row.version, "versions do not increase", previous, row)
    for row in evidence.history.versions:
        if row.restored_version is not None:
            source = evidence.versions.get(row.restored_version)
            verdict.require(
                source
                and source.version < row.version
                and source.served_digest == row.digest == row.served_digest,
                "a rollback did not publish the restored inference weights under a new number",
                row,
                source,
            )
    for request in evidence.requests:
        if request.kind == "check_in" and request.http_status == 200:
            response = request.response
            training = evidence.versions.get(-1 if response.version is None else response.version)
            inference = evidence.versions.get(response.inference_version or 0)
            verdict.require(
                training
                and training.digest == response.digest
                and inference
                and inference.served_digest == response.inference_digest,
                "a check-in's digests differ from the ledger's",
                request,
                training,
                inference,
            )
    return verdict


def check_replay(evidence: Evidence) -> Verdict:
    """7. Replay of the export reproduces every version, and so every downloaded digest."""
    verdict = Verdict()
    downloads = evidence.downloads
    verdict.require(evidence.run.replays, "the export was not replayed", evidence.run.errors)
    verdict.require(any(item.http_status == 200 for item in downloads), "no download succeeded")
    # The initial version has no step to replay.
    step_count = len(evidence.versions) - 1
    for replay in evidence.run.replays:
        verdict.require(
            replay.verified_version_count == replay.version_count >= step_count,
            "replay did not reproduce every version",
            replay,
            step_count,
        )
    for request in downloads:
        expected = evidence.get_expected_digest(request)
        verdict.require(
            request.http_status not in (404, 410)
            and (request.http_status != 200 or request.response.digest == expected),
            "a published version could not be downloaded, or differs from the ledger",
            request,
            expected,
        )
    return verdict


def check_provenance(evidence: Evidence) -> Verdict:
    """8. Each applied update matches a submitted payload and an earlier published base."""
    verdict = Verdict()
    for version, rows in evidence.applied_rows.items():
        for row in rows:
            key = (row.device_id, row.base_version), row.digest
            start, update = evidence.submissions.get(key, (math.inf, None))
            verdict.require(
                update
                and update.sample_count == row.sample_count
                and update.work_fraction == row.work_fraction
                and math.isclose(row.training_loss or 0, update.training_loss or 0, rel_tol=1e-6)
                and math.isclose(
                    row.norm,
                    update.magnitude * math.sqrt(evidence.run.parameter_count),
                    rel_tol=1e-6,
                )
                and start < evidence.get_publication_time(version),
                "an applied update matches no earlier submission",
                row,
                update,
            )
            verdict.require(
                row.base_version in evidence.versions and row.base_version < version,
                "an applied update's base was not published before it",
                row,
            )
    for version, error in evidence.run.step_errors.items():
        verdict.require(
            error <= 1, "a model is not its parent plus the submitted payloads", version, error
        )
    return verdict


def check_monotonic_reads(evidence: Evidence) -> Verdict:
    """10. No answer names a current version below one received before the request was sent.

    The comparison is across all devices, which includes a device that has lost its state.
    """
    verdict = Verdict()
    for request in evidence.requests:
        if (version := request.get_current_version()) is not None:
            received = evidence.get_received_version(request.start)
            verdict.require(version >= received, "the version decreased", received, request)
    # Channels serve different versions at once. Guarantee 38 then compares across devices.
    has_channels = CHANNEL_GUARANTEE in evidence.run.guarantees
    observations: dict[str, tuple[list[float], list[int]]] = {}
    for request in evidence.requests:
        if (version := request.response.inference_version) is not None:
            key = request.device_id if has_channels else ""
            ends, highest_versions = observations.setdefault(key, ([-math.inf], [-1]))
            received = highest_versions[bisect.bisect_left(ends, request.start) - 1]
            verdict.require(version >= received, "inference_version decreased", received, request)
            ends.append(request.end)
            highest_versions.append(max(highest_versions[-1], version))
    return verdict
