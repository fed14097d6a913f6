"""The weights and the policy state from which a step starts, after any interruption.

A policy without a usable state starts from the inference weights. Its training weights would be
served at once, and they are worse than their average. Format 1 keeps the training weights, so that
its history replays.
"""

from dataclasses import replace

from fedpace.aggregation.checkpoint import Checkpoint, SavedPolicy
from fedpace.aggregation.selection import Selection
from fedpace.aggregation.statistics import exclude_statistics
from fedpace.model.schema import Vector
from fedpace.policy.interface import Policy, PolicyState, ResumablePolicy, StepContext


def mark_rollback(selection: Selection, parent: Checkpoint) -> Checkpoint:
    """Note in the policy state that `parent` was restored. The note lasts until the next step."""
    if parent.policy is None or selection.parent.restored_version is None:
        return parent
    return replace(parent, policy=replace(parent.policy, is_rolled_back=True))


def select_start(selection: Selection, parent: Checkpoint, policy: Policy) -> Checkpoint:
    """Return `parent` if `policy` can use its state, and otherwise a checkpoint without one."""
    parent = mark_rollback(selection, parent)
    saved, spec = parent.policy, selection.settings.policy
    if saved is not None and saved.spec == spec and not saved.is_rolled_back:
        return parent
    if selection.format_version < 2:
        return replace(parent, policy=None)
    if saved is not None and saved.spec.name == spec.name and isinstance(policy, ResumablePolicy):
        return parent
    served = get_served_weights(parent)
    return Checkpoint(served, served)


def get_served_weights(parent: Checkpoint) -> Vector:
    """Return the inference weights that the next version may repeat without any evidence."""
    return parent.inference if parent.served is None else parent.served


def get_served_change_version(selection: Selection, start: Checkpoint) -> int | None:
    """Return `StepContext.served_change_version` for a step that begins with `start`."""
    if (change := selection.served_change) is None:
        return None
    if start.policy is not None and not start.policy.is_rolled_back:
        return selection.get_step_number(change.version)
    if selection.probe_trial is not None and selection.probe_trial.should_restore:
        return -1
    is_served = (selection.served or selection.parent.inference).digest == change.digest
    return -1 if is_served else selection.get_step_number(selection.parent.version)


def load_policy_state(
    saved: SavedPolicy | None, policy: Policy, context: StepContext
) -> PolicyState:
    """`saved` is from the result of `select_start`."""
    if saved is None:
        return policy.initialize_state(context)
    state = exclude_statistics(saved.state)
    if saved.is_rolled_back and isinstance(policy, ResumablePolicy):
        return policy.resume_state(state, context)
    return state
