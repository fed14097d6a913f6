"""Why the gate is not serving the newest inference weights."""

from typing import NamedTuple

from fedpace.ledger.records import DecisionReason, Evidence
from fedpace.ledger.state import Metadata
from fedpace.serving import requests
from fedpace.serving.departures import has_check_in_drop
from fedpace.serving.state import HoldCause


class Hold(NamedTuple):
    cause: HoldCause
    group: str | None
    since_seconds: float  # When the served weights last changed.
    evidence: Evidence  # Of the open trial, or else of the next one.
    # Of the open trial. The limit grows if the reports so far do not decide.
    candidate_version: int | None = None
    report_count: int = 0
    request_limit: int = 0


def get_hold(metadata: Metadata) -> Hold | None:
    """Return None if no evidence from devices is needed, or the gate of format 3 is in force."""
    gate = metadata.serving
    if metadata.gate is not gate or not requests.is_gating(metadata):
        return None
    cause, group = _find_cause(metadata)
    since_seconds = gate.served_time_seconds or gate.first_device_seconds or metadata.time_seconds
    if (trial := gate.trial) is None:
        return Hold(cause, group, since_seconds, gate.next_evidence)
    progress = trial.candidate.version, trial.report_count, trial.request_limit
    return Hold(cause, group, since_seconds, trial.evidence, *progress)


def _find_cause(metadata: Metadata) -> tuple[HoldCause, str | None]:
    gate, trial = metadata.serving, metadata.serving.trial
    if (absence := metadata.census.absence) is not None:
        return HoldCause.ABSENT_DEVICES, absence.cohort and f"cohort:{absence.cohort}"
    if has_check_in_drop(metadata):
        return HoldCause.CHECK_IN_DROP, None
    if trial is not None and trial.wait_cause != HoldCause.AWAITING_REPORTS:
        return trial.wait_cause, next(iter(trial.awaited_cohorts), None)
    for last in gate.decisions[-1:]:
        is_withheld = last.reason not in (DecisionReason.ACCEPTED, DecisionReason.CANCELLED)
        if is_withheld and last.served_version == metadata.inference_version:
            return HoldCause(last.reason.value), last.group
    if trial is not None:
        return HoldCause.AWAITING_REPORTS, None
    if gate.candidate is None:
        return HoldCause.NO_CANDIDATE, None
    if gate.next_evidence == Evidence.PROBES and not requests.is_fleet_known(
        metadata, metadata.time_seconds
    ):
        return HoldCause.DISCOVERING_DEVICES, None
    return HoldCause.AWAITING_BUDGET, None
