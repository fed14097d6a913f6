"""Why a policy with a check of its own, as in earlier releases, repeats the served weights."""

from collections.abc import Iterator

from fedpace.ledger.state import LedgerState
from fedpace.policy.interface import HoldReason, Pace
from fedpace.protocol.admin_messages import Problem

_HOUR_SECONDS = 3600.0
_CAUSES: dict[int, str] = {
    HoldReason.AWAITING_REPORTS: "slow devices have not had time to report on newer weights",
    HoldReason.INCONCLUSIVE: "the devices' reports do not rule out that newer weights are worse",
    HoldReason.WORSE: "the devices report higher losses or larger updates on newer weights",
}
# In units of the policy's `admitted_delay_seconds`. The first hold alone takes up to two.
_MAX_DELAY_COUNT, _MAX_WORSE_DELAY_COUNT = 4, 2


def explain_policy_hold(pace: Pace) -> str | None:
    if pace.hold_reason not in _CAUSES:
        return None
    return (
        f"the policy has held the served weights for {pace.held_seconds / _HOUR_SECONDS:.1f} h "
        f"of training, because {_CAUSES[pace.hold_reason]}"
    )


def find_weights_version(state: LedgerState, version: int) -> int:
    """Return the version in which the policy last changed the inference weights of `version`."""
    timeline, original = state.timeline, state.versions.get(version)
    if timeline and timeline.held_version is not None and version >= timeline.hold_start_version:
        version = timeline.held_version  # Its entry may have left memory.
    while (entry := state.versions.get(version)) and entry.restored_version is None:
        if version - 1 not in state.versions or not (
            entry.pace.held_seconds or entry.pace.is_model_held
        ):
            break
        version -= 1
    # Versions that a hook or the gate withheld can precede a hold.
    source_version = version
    while original and (entry := state.versions.get(source_version)):
        if entry.inference.digest == original.inference.digest:
            return source_version
        source_version -= 1
    return version


def find_policy_hold_problems(state: LedgerState) -> Iterator[Problem]:
    pace, options = state.get_current_entry().pace, state.settings.policy.options
    if explanation := explain_policy_hold(pace):
        count = _MAX_WORSE_DELAY_COUNT if pace.hold_reason == HoldReason.WORSE else _MAX_DELAY_COUNT
        if pace.held_seconds > count * float(
            options.get("admitted_delay_seconds") or _HOUR_SECONDS
        ):
            yield Problem("served_model_held", explanation)
