"""Guarantee 38: a release reaches exactly its stages, and an abort or a pin reaches everyone."""

import itertools

from tests.faults.checks.control_states import ControlState, list_control_states, match_check_ins
from tests.faults.checks.evidence import Evidence, Verdict
from tests.faults.checks.validation import UNLOGGED_VERSION_COUNT, list_acceptances
from tests.faults.history import RELEASE_STAGES


def check_channels(evidence: Evidence) -> Verdict:
    """38. Each check-in has the version of its device's channel, and no channel goes back.

    This is guarantee 10 across devices, while channels serve different versions at once.
    """
    verdict, states = Verdict(), list_control_states(evidence)
    matches = match_check_ins(
        evidence,
        verdict,
        lambda state, item: (
            item.response.inference_version == state.get_served_version(item.device_id)
        ),
        "a device did not get the version of its channel",
    )
    canary_versions = {
        state.canary_version for state, request in matches if state.is_canary(request.device_id)
    }
    accepted_versions = {version for _, version in list_acceptances(evidence)}
    for previous, state in itertools.pairwise(states):
        verdict.require(
            previous.stable_version <= state.stable_version <= state.version
            and (
                previous.canary_version in (None, state.canary_version)
                or (previous.canary_version or 0) <= state.stable_version
            )
            and (state.canary_version is None or state.stable_version < state.canary_version),
            "a record lowered the version of a channel",
            previous,
            state,
        )
        if state.record.type in ("channel", "rollback"):
            is_kept = state.record.is_pinned == state.is_pinned
            verdict.require(is_kept, "a record set or lost a pin by itself", state.record, state)
        if state.record.action and not state.record.attribution:
            is_logged = state.version <= states[-1].version - UNLOGGED_VERSION_COUNT
            is_accepted = state.record.version in accepted_versions or not is_logged
            _check_automatic_change(verdict, previous, state, is_accepted=is_accepted)
        if state.record.action == "abort":
            _check_abort(evidence, verdict, previous)
    _check_promotions(evidence, verdict, states)
    aborts = [state.version - 1 for state in states if state.record.action == "abort"]
    reissues = [
        row.version for row in evidence.history.versions if row.reissued_version is not None
    ]
    verdict.require(aborts == reissues, "aborts and their versions differ", aborts, reissues)
    stable_versions = {state.stable_version for state in states}
    verdict.require(canary_versions - stable_versions, "no device got a version that was aborted")
    verdict.require(canary_versions & stable_versions, "no release became stable")
    return verdict


def _check_promotions(evidence: Evidence, verdict: Verdict, states: list[ControlState]) -> None:
    """A confirmed promotion has its own record, or another's released a version meanwhile."""
    releases = [
        state.version
        for state in states
        if state.record.action in ("promote", "pin") and state.record.version is not None
    ]
    for command in evidence.get_events("rollout promote"):
        if command.is_confirmed:
            first = evidence.get_received_version(command.start)
            last = evidence.get_version_limit(command.end)
            is_logged = any(first <= version <= last for version in releases)
            verdict.require(is_logged, "a confirmed promotion released no version", command)


def _check_automatic_change(
    verdict: Verdict, previous: ControlState, state: ControlState, *, is_accepted: bool
) -> None:
    record = state.record
    verdict.require(not previous.is_pinned, "the publisher changed a pinned channel", record)
    if record.action == "promote":
        next_stage = next((stage for stage in RELEASE_STAGES if stage not in previous.stages), "")
        verdict.require(
            record.stage == next_stage
            and (is_accepted or record.version == previous.canary_version),
            "the publisher skipped a stage, or released a version that the gate has not accepted",
            record,
            previous,
        )


def _check_abort(evidence: Evidence, verdict: Verdict, previous: ControlState) -> None:
    source, parent, row, copy = map(
        evidence.versions.get,
        (previous.stable_version, *range(previous.version, previous.version + 3)),
    )
    verdict.require(
        previous.canary_version and row and source and row.served_digest == source.served_digest,
        "an abort did not publish the stable weights under a higher number",
        row,
        source,
    )
    verdict.require(
        parent
        and row
        and copy
        and (parent.digest, parent.served_digest) == (copy.digest, copy.served_digest)
        and not (row.rejected_count or copy.rejected_count),
        "an abort changed the training",
        parent,
        copy,
    )
