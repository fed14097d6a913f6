"""What a step reads from the gate. Only records that invalidate the step can change it."""

from typing import NamedTuple

from fedpace.ledger.records import Evidence, StoredWeights
from fedpace.ledger.state import Metadata
from fedpace.rollout.state import ServedChange
from fedpace.serving.loss_review import get_baseline
from fedpace.serving.requests import can_probe
from fedpace.serving.state import SlowClasses


class ProbeTrial(NamedTuple):
    number: int
    served: StoredWeights
    candidate: StoredWeights
    next_arm: int | None  # None: the next version is no probe.
    slow_classes: SlowClasses | None
    should_restore: bool


class StepInputs(NamedTuple):
    is_validated: bool
    is_gated: bool
    # The served weights, or later ones that only await their release. None while a hook or the
    # gate can change them during the step.
    served: StoredWeights | None
    can_probe: bool = False
    probe_trial: ProbeTrial | None = None
    diverged_version: int = -1
    served_change: ServedChange | None = None  # From format 5 on.


def observe_served_weights(metadata: Metadata) -> None:
    """Tell the next step of a change of the stable weights, whichever record made it.

    Call it after each record that invalidates a running step.
    """
    channels, digest = metadata.channels, metadata.inference.digest
    if metadata.format_version < 5:
        return
    if channels.served_change is None:  # Format 4 did not store when they changed.
        start_version = metadata.timeline.restart_version if metadata.timeline else 0
        is_start = metadata.inference_version == start_version
        channels.served_change = ServedChange(digest, -1 if is_start else metadata.version)
    elif channels.served_change.digest != digest:
        channels.served_change = ServedChange(digest, metadata.version)


def _get_accepted_weights(metadata: Metadata) -> StoredWeights:
    """Return the newest weights that the gate has not withheld. A release delays no training."""
    channels, newest = metadata.channels, metadata.versions[metadata.version].inference
    if metadata.format_version < 5 or newest.digest == metadata.inference.digest:
        return metadata.inference
    if newest.digest == channels.accepted_digest:
        return newest
    offer = max(channels.list_offers(), key=lambda item: item.version, default=None)
    return offer.weights if offer else metadata.inference


def get_step_inputs(metadata: Metadata) -> StepInputs:
    gate, probe_trial = metadata.serving, None
    if (trial := gate.get_trial(Evidence.PROBES)) is not None:
        probe_trial = ProbeTrial(
            trial.number,
            get_baseline(metadata).weights,
            trial.candidate.weights,
            gate.next_arm,
            trial.slow_classes,
            gate.should_restore,
        )
    # Before the first version, nothing has updated `is_gated`.
    is_gated, served_change = gate.is_gated or can_probe(metadata), None
    if metadata.format_version >= 5:
        is_gated |= metadata.settings.validation.mode == "required"
        served_change = metadata.channels.served_change or ServedChange(
            metadata.inference.digest, -1
        )
    is_protected = is_gated or bool(metadata.settings.evaluation.hook)
    served = None if is_protected else _get_accepted_weights(metadata)
    return StepInputs(
        gate.is_validated,
        is_gated,
        served,
        can_probe(metadata),
        probe_trial,
        gate.diverged_version,
        served_change,
    )
