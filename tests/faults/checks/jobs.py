"""Guarantees 39 and 40: which devices train, and how many of them a version needs."""

import itertools

from tests.faults.checks.control_states import (
    ControlState,
    get_publication_states,
    match_check_ins,
)
from tests.faults.checks.evidence import Evidence, Verdict
from tests.faults.history import Request

_MAX_EXCLUDED_WAIT_SECONDS = 900


def check_job_control(evidence: Evidence) -> Verdict:
    """39. A job has the configuration in force, and an excluded device takes no part in training.

    Guarantee 12 covers the converse, that only its updates are rejected as `forbidden`.
    """
    verdict, states = Verdict(), get_publication_states(evidence)
    message = "a check-in ignores an exclusion, or has another configuration"
    matches = list(match_check_ins(evidence, verdict, _obeys_job_control, message))
    for version, rows in evidence.applied_rows.items():
        if (state := states.get(version)) and state.excluded:
            excluded = [row for row in rows if state.is_excluded(row.device_id)]
            verdict.require(not excluded, "an excluded device's update was applied", excluded[:3])
    verdict.require(
        any(request.response.configuration for _, request in matches)
        and any(state.is_excluded(request.device_id) for state, request in matches)
        and any(row.reason == "forbidden" for row in evidence.history.updates),
        "no device got a configuration, checked in while excluded, or had its update rejected",
    )
    return verdict


def check_minimum_device_count(evidence: Evidence) -> Verdict:
    """40. A version has the updates of `minimum_device_count` devices, or none but probes'.

    Guarantee 12 covers the rejections, and guarantee 5 their deadline.
    """
    verdict, states = Verdict(), get_publication_states(evidence)
    for version, rows in evidence.applied_rows.items():
        device_ids = {
            row.device_id for row in rows if not evidence.probe_flags.get(row.base_version)
        }
        if device_ids and (state := states.get(version)) and state.minimum_device_count > 1:
            verdict.require(
                len(device_ids) >= state.minimum_device_count,
                "a version has the updates of too few devices",
                len(device_ids),
                state,
            )
    if verdict.evidence_count:
        _check_rejection_intervals(evidence, verdict)
        reasons = {row.reason for row in evidence.history.updates}
        verdict.require("precondition_failed" in reasons, "no update lacked other devices")
    return verdict


def _check_rejection_intervals(evidence: Evidence, verdict: Verdict) -> None:
    """A version that rejects updates for a lack of devices keeps `minimum_interval_seconds`."""
    versions = {
        row.version for row in evidence.history.updates if row.reason == "precondition_failed"
    }
    entries = [record.entry for record in evidence.history.records if record.entry]
    for previous, entry in itertools.pairwise(entries):
        if entry.version in versions:
            verdict.require(
                entry.time_seconds >= previous.time_seconds + evidence.run.minimum_interval_seconds,
                "a version followed its parent within minimum_interval_seconds",
                previous,
                entry,
            )


def _obeys_job_control(state: ControlState, request: Request) -> bool:
    reply = request.response
    if state.is_excluded(request.device_id):
        return (
            reply.action == "wait"
            and reply.validation_trial is None
            and 0 < (reply.retry_after_seconds or 0) <= _MAX_EXCLUDED_WAIT_SECONDS
        )
    is_configured = reply.action == "train" and "configuration" in request.features
    return reply.configuration == (state.configuration if is_configured else None)
