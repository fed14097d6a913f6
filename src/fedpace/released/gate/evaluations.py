"""The evaluation hook's transitions. `fedpace.ledger.machine` calls them."""

from fedpace.ledger.records import EvaluationRecord, EvaluationStartRecord
from fedpace.ledger.settings import EvaluationSettings
from fedpace.ledger.state import Metadata
from fedpace.released.gate.machine import cancel_trial, offer_candidate
from fedpace.serving.hook import record_evaluation
from fedpace.serving.state import Candidate


def apply_evaluation(metadata: Metadata, record: EvaluationStartRecord | EvaluationRecord) -> bool:
    # Without a hook, a step in progress has read the served weights, so they must not change.
    is_unexpected = metadata.format_version >= 3 and not metadata.settings.evaluation.hook
    if is_unexpected or not record_evaluation(metadata, record):
        return False
    if isinstance(record, EvaluationRecord) and record.is_accepted:
        offer_candidate(metadata, Candidate(record.version, record.inference, record.scores))
    return True


def apply_settings(metadata: Metadata, previous: EvaluationSettings) -> None:
    """After a change of hook, discard the scores and the candidates that it has not approved."""
    hook = metadata.settings.evaluation.hook
    if metadata.format_version < 3 or hook == previous.hook:
        return
    metadata.inference_scores, metadata.validation.hook_candidate = {}, None
    if hook:
        cancel_trial(metadata)
