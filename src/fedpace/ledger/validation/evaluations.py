"""The evaluation hook's transitions. `fedpace.ledger.machine` calls them."""

from fedpace.ledger.records import EvaluationRecord, EvaluationStartRecord
from fedpace.ledger.settings import EvaluationSettings
from fedpace.ledger.state import Metadata
from fedpace.ledger.validation.machine import cancel_trial, offer_candidate
from fedpace.ledger.validation.state import Candidate

# For `fedpace versions`; older evaluations stay in the sealed records.
MAX_EVALUATION_COUNT = 2000


def is_evaluation_due(metadata: Metadata) -> bool:
    """Return whether a hook is set, and has not scored the current version."""
    hook = metadata.settings.evaluation.hook
    return bool(hook) and not any(
        last.version >= metadata.version and last.hook in ("", hook)
        for last in metadata.evaluations[-1:]
    )


def apply_evaluation(metadata: Metadata, record: EvaluationStartRecord | EvaluationRecord) -> bool:
    gate, version = metadata.validation, record.version
    is_retained = gate.hook_candidate is not None and gate.hook_candidate.version == version
    if not metadata.inference_version <= version <= metadata.version or (
        version < metadata.pruned_version and not is_retained
    ):
        return False
    hook = metadata.settings.evaluation.hook
    if isinstance(record, EvaluationStartRecord):
        if hook:
            gate.hook_candidate = Candidate(version, record.inference)
        return bool(hook)
    # Without a hook, a step in progress has read the served weights, so they must not change.
    if record.hook not in ("", hook) or (metadata.format_version >= 3 and not hook):
        return False
    if is_retained:
        gate.hook_candidate = None
    metadata.evaluations = [*metadata.evaluations[1 - MAX_EVALUATION_COUNT :], record]
    if record.is_accepted:
        offer_candidate(metadata, Candidate(version, record.inference, record.scores))
    return True


def apply_settings(metadata: Metadata, previous: EvaluationSettings) -> None:
    """After a change of hook, discard the scores and the candidates that it has not approved."""
    hook = metadata.settings.evaluation.hook
    if metadata.format_version < 3 or hook == previous.hook:
        return
    metadata.inference_scores, metadata.validation.hook_candidate = {}, None
    if hook:
        cancel_trial(metadata)
