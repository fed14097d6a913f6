"""Guarantees 18, 19, 23 and 35: the operator's commands take effect."""

import bisect

from tests.faults.checks.evidence import Evidence, Verdict
from tests.faults.history import Event, Request

# In the ledger, `fedpace` means the policy of release 0.1.0.
_LEDGER_POLICY_NAMES: dict[object, str] = {"fedpace": "fedpace-4"}


def check_control_commands(evidence: Evidence) -> Verdict:
    """18. A confirmed rollback, policy change or pause takes effect, and no rollback repeats."""
    verdict = Verdict()
    _check_rollbacks(evidence, verdict)
    for logged, expected in evidence.get_configured_values("set_policy"):
        verdict.require(
            logged.policy.name == _LEDGER_POLICY_NAMES.get(expected, expected),
            "a version was published under another policy than the configured one",
            logged,
            expected,
        )
    _check_pauses(evidence, verdict)
    return verdict


def _check_rollbacks(evidence: Evidence, verdict: Verdict) -> None:
    """Match versions with commands one to one. An unconfirmed command may have no version."""
    commands = sorted(evidence.get_events("rollback"), key=lambda event: not event.is_confirmed)
    for row in evidence.history.versions:
        if row.restored_version is not None:
            matches = [
                event
                for event in commands
                if event.value == row.restored_version
                and evidence.get_received_version(event.start) < row.version
                and (not event.is_confirmed or row.version <= evidence.get_version_limit(event.end))
            ]
            verdict.require(matches, "a rollback has no command of its own", row)
            if matches:
                commands.remove(matches[0])
    for event in commands:
        if event.is_confirmed:
            verdict.require(False, "a confirmed rollback is not in the ledger", event)


def _check_pauses(evidence: Evidence, verdict: Verdict) -> None:
    acknowledgements = list(evidence.acknowledgements.items())
    for pause in evidence.get_events("confirmed_pause"):
        version_limit = evidence.get_version_limit(pause.start)
        count = bisect.bisect(acknowledgements, pause.end, key=lambda item: item[1].end)
        accepted, pending = [], []
        for key, request in acknowledgements[:count]:
            if evidence.submissions[key][0] > pause.start:
                accepted.append(request)
            elif any((row.version or 0) > version_limit for row in evidence.rows.get(key[0], [])):
                pending.append(request)
        verdict.require(not accepted, "a new update was acknowledged", pause, accepted[:3])
        verdict.require(not pending, "a pause left the buffer unpublished", pause, pending[:3])


def check_pins(evidence: Evidence) -> Verdict:
    """35. A rollback's version stays served until `unpin`, while training continues."""
    verdict = Verdict()
    check_ins = [item for item in evidence.requests if item.response.inference_version is not None]
    rollbacks = [
        row.version for row in evidence.history.versions if row.restored_version is not None
    ]
    for pin in evidence.get_events("confirmed_pin"):
        limit = evidence.get_version_limit(pin.start)
        pinned_version = max((version for version in rollbacks if version <= limit), default=-1)
        for request in check_ins:
            if pin.start < request.start and request.end < pin.end:
                is_pinned = request.response.inference_version == pinned_version
                verdict.require(is_pinned, "another version was served during a pin", request, pin)
        is_trained = evidence.get_received_version(pin.end) > limit
        verdict.require(is_trained, "no version was published during a pin", pin)
        later_offers = {item.response.inference_version for item in check_ins if item.end > pin.end}
        verdict.require(
            later_offers.difference(rollbacks), "no trained version was served after a pin", pin
        )
    return verdict


def check_revocations(evidence: Evidence) -> Verdict:
    """19. A node refuses a revoked token once it has applied the revocation, also after a restart.

    A check-in passes a read barrier, so one that was sent after the command shows that the node has
    applied it. Guarantee 12 covers the converse, that no valid token is refused.
    """
    verdict = Verdict()
    revocations = {event.value: event for event in evidence.get_events("revoke")}
    for request in evidence.requests:
        event = revocations.get(request.device_id)
        if event and event.is_confirmed and request.http_status in (200, 401):
            _require_refusal(evidence, verdict, request, event)
    return verdict


def check_retired_keys(evidence: Evidence) -> Verdict:
    """23. As 19, for the tokens of every key below the one that a retirement kept."""
    verdict = Verdict()
    retirements = [event for event in evidence.get_events("retire_keys") if event.is_confirmed]
    for request in evidence.requests:
        if request.kind == "key_probe" and request.http_status in (200, 401):
            for event in retirements:
                if request.version < int(event.value or 0):
                    _require_refusal(evidence, verdict, request, event)
                    break
    return verdict


def _require_refusal(evidence: Evidence, verdict: Verdict, request: Request, event: Event) -> None:
    check_in = evidence.find_next_check_in(request.node_index, event.end)
    if check_in and check_in.end < request.start:
        is_refused = request.http_status == 401
        verdict.require(is_refused, "an invalidated token was accepted", request, event)
