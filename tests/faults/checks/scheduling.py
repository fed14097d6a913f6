"""Guarantees 29 to 31: optional fields, compact weights and the data cap."""

import calendar
import datetime
from collections import defaultdict

from tests.faults.checks.evidence import Evidence, Verdict
from tests.faults.history import METERED_PREFIX, Request

MAX_REPLY_BYTES = 2048
_PROBE_DEADLINE_SECONDS = 0.001
# Each optional field of a check-in, with the features and the action that it requires.
_REQUIREMENTS = {
    "deadline_seconds": {"deadline", "train"},
    "minimum_sample_count": {"deadline", "train"},
    "upload_encoding": {"compact", "train"},
    "compact_digest": {"compact", "train"},
    "inference_compact_digest": {"compact"},
    "inference_interval_seconds": {"compact"},
    "validation_trial": {"validation"},
    "candidate_digest": {"validation"},
    "candidate_compact_digest": {"validation", "compact"},
    "configuration": {"configuration", "train"},
    "signature_r": {"signature"},
}
# docs/guides/scheduling.md: a job's cost besides its bodies, and how much of the cap jobs may use.
_JOB_OVERHEAD_BYTES = 3 * 4200
_JOB_SHARE, _INITIAL_SHARE = 0.6, 0.25


def check_optional_fields(evidence: Evidence) -> Verdict:
    """29. A check-in is short, and has only the fields of the features that it announced."""
    verdict, run, probe_flags = Verdict(), evidence.run, {0: False} | evidence.probe_flags
    check_ins = [item for item in evidence.requests if item.response.action]
    for request in check_ins:
        reply, conditions = request.response, {*request.features, request.response.action}
        verdict.require(
            reply.byte_count < MAX_REPLY_BYTES
            and all(
                getattr(reply, name) is None or requirements <= conditions
                for name, requirements in _REQUIREMENTS.items()
            ),
            "a check-in is too long, or has a field of another feature or action",
            request,
        )
        if reply.deadline_seconds is not None or (
            run.job_deadline_seconds and {"deadline", "train"} <= conditions
        ):
            # Without its record, the first reply says so, and the receipts must confirm a probe.
            is_probe = probe_flags.setdefault(
                reply.version or 0, reply.deadline_seconds == _PROBE_DEADLINE_SECONDS
            )
            expected_seconds = _PROBE_DEADLINE_SECONDS if is_probe else run.job_deadline_seconds
            verdict.require(
                0 < (reply.deadline_seconds or 0) == (expected_seconds or reply.deadline_seconds)
                and reply.minimum_sample_count == run.minimum_sample_count,
                "a deadline or its minimum_sample_count differs from the settings",
                request,
            )
    for request in evidence.final_receipts.values():
        if probe_flags.get(request.version) and request.response.status == "applied":
            is_probed = request.response.weight == 0
            verdict.require(is_probed, "a job with a probe's deadline has a weight", request)
    if check_ins:
        verdict.require(
            {bool(request.features) for request in check_ins} == {False, True},
            "the fleet did not mix devices with and without features",
        )
        verdict.require(
            not run.job_deadline_seconds
            or any(item.response.deadline_seconds for item in check_ins),
            "no device was given a deadline",
        )
    return verdict


def check_compact_weights(evidence: Evidence) -> Verdict:
    """30. Offered compact weights are the rounded float32 weights, with one digest on all nodes.

    Guarantee 7 compares each download with the digest that was requested.
    """
    verdict = Verdict()
    rounded_digests = {
        request.response.digest: request.response.rounded_digest
        for request in evidence.downloads
        if request.response.rounded_digest
    }
    offered_digests: dict[str | None, str] = {}
    for request in evidence.requests:
        for _, digest, compact_digest in request.response.list_weights():
            if compact_digest:
                first_digest = offered_digests.setdefault(digest, compact_digest)
                verdict.require(
                    compact_digest == rounded_digests.get(digest, first_digest),
                    "a compact digest is not that of the rounded weights, or has changed",
                    request,
                )
    compared_digests = {rounded_digests.get(digest) for digest in offered_digests}
    verdict.require(
        any(
            request.http_status == 200 and request.requested_digest in compared_digests
            for request in evidence.downloads
        ),
        "no compact weights were downloaded beside their float32 original",
    )
    return verdict


def check_data_cap(evidence: Evidence) -> Verdict:
    """31. A device whose acknowledged jobs have used its allowance is not told to train."""
    verdict, is_reached = Verdict(), False
    jobs: dict[str, list[Request]] = defaultdict(list)
    for request in evidence.acknowledgements.values():
        jobs[request.device_id].append(request)
    # No job is smaller than an int8 upload and a float16 download.
    minimum_job_bytes = _JOB_OVERHEAD_BYTES + 3 * evidence.run.parameter_count
    for request in evidence.requests:
        if request.response.action and request.device_id.startswith(METERED_PREFIX):
            month_start, allowed_bytes = _compute_allowance(evidence, request.end)
            used_bytes = sum(
                _JOB_OVERHEAD_BYTES + 2 * 4 * evidence.run.parameter_count
                for job in jobs[request.device_id]
                if month_start < job.start and job.end < request.start
            )
            is_reached = is_reached or used_bytes + 2 * minimum_job_bytes > allowed_bytes
            verdict.require(
                request.response.action == "wait"
                or used_bytes + minimum_job_bytes <= allowed_bytes,
                "a device was told to train beyond its allowance",
                request,
                used_bytes,
                allowed_bytes,
            )
    verdict.require(is_reached, "no device came within two jobs of its allowance")
    return verdict


def _compute_allowance(evidence: Evidence, time: float) -> tuple[float, float]:
    """Return the start of the UTC month, and the bytes that jobs may have used by `time`."""
    now = datetime.datetime.fromtimestamp(time + evidence.run.clock_offset_seconds, datetime.UTC)
    elapsed = now - datetime.datetime(now.year, now.month, 1, tzinfo=datetime.UTC)
    month_share = elapsed / datetime.timedelta(days=calendar.monthrange(now.year, now.month)[1])
    share = _JOB_SHARE * (_INITIAL_SHARE + (1 - _INITIAL_SHARE) * month_share)
    return time - elapsed.total_seconds(), share * evidence.run.data_cap_bytes
