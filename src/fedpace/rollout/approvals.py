"""Which gate has accepted an offer. A release takes days, in which a stricter one can start."""

from fedpace.ledger.records import DecisionReason, Evidence
from fedpace.ledger.settings import Settings
from fedpace.ledger.state import Metadata
from fedpace.rollout.state import Approval, Offer
from fedpace.serving import requests

NO_APPROVAL = Approval("", is_gated=False, is_validated=False)


def build_approval(metadata: Metadata) -> Approval | None:
    """Describe the gate in force. Format 4 stores no approvals."""
    if metadata.format_version < 5:
        return None
    hook = metadata.settings.evaluation.hook
    return Approval(hook, requests.is_gating(metadata), requests.has_validators(metadata))


def infer_approval(metadata: Metadata, offer: Offer) -> Approval:
    """Return the approval that the evaluations and decisions of format 4 still show for `offer`."""
    decisions = (item.decision for item in metadata.serving.summaries)
    evidence = [
        item.evidence
        for item in decisions
        if item.candidate_version == offer.version and item.reason == DecisionReason.ACCEPTED
    ]
    # Format 4 keeps an offer's scores after a change of the hook.
    hooks = [
        item.hook
        for item in metadata.evaluations
        if item.version == offer.version and item.is_accepted
    ]
    return Approval(hooks[-1] if hooks else "", bool(evidence), Evidence.VALIDATION in evidence)


def is_approved(metadata: Metadata, offer: Offer) -> bool:
    """Return whether `offer` has passed every check of the gate in force."""
    return not (lacks_hook_approval(metadata, offer) or lacks_trial_approval(metadata, offer))


def lacks_hook_approval(metadata: Metadata, offer: Offer) -> bool:
    hook = metadata.settings.evaluation.hook
    return offer.approval is not None and hook not in ("", offer.approval.hook)


def lacks_trial_approval(metadata: Metadata, offer: Offer) -> bool:
    if (approval := offer.approval) is None or approval.is_validated:
        return False
    # Devices that never report get another chance every few intervals, which is no stricter gate.
    is_retry = metadata.serving.is_retrying and metadata.settings.validation.mode == "auto"
    if requests.has_validators(metadata) and not is_retry:
        return True
    return not approval.is_gated and requests.can_probe(metadata)


def are_limits_stricter(settings: Settings, previous: Settings) -> bool:
    """Return whether the gate could now refuse what it accepted on the same kind of evidence."""
    bounds = (
        (settings.detection.get_bounds(name), previous.detection.get_bounds(name))
        for name in settings.detection.list_bounded_names()
    )
    return (
        settings.evaluation.max_regression_ratio < previous.evaluation.max_regression_ratio
        or settings.validation.max_regression_ratio < previous.validation.max_regression_ratio
        or any(low > old_low or high < old_high for (low, high), (old_low, old_high) in bounds)
        or not set(previous.jobs.excluded) <= set(settings.jobs.excluded)
    )
