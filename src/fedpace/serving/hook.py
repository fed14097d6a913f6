"""The evaluation hook's transitions. Only a version that it accepts becomes a candidate."""

from fedpace.ledger.records import EvaluationRecord, EvaluationStartRecord
from fedpace.ledger.state import Metadata
from fedpace.serving.state import Candidate

# For `fedpace versions`; older evaluations stay in the sealed records.
MAX_EVALUATION_COUNT = 2000


def is_evaluation_due(metadata: Metadata) -> bool:
    """Return whether a hook is set, and has not scored the current version."""
    hook = metadata.settings.evaluation.hook
    return bool(hook) and not any(
        last.version >= metadata.version and last.hook in ("", hook)
        for last in metadata.evaluations[-1:]
    )


def record_evaluation(metadata: Metadata, record: EvaluationStartRecord | EvaluationRecord) -> bool:
    """Return False if the record is invalid."""
    gate, version = metadata.gate, record.version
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
    if record.hook not in ("", hook):
        return False
    if is_retained:
        gate.hook_candidate = None
    metadata.evaluations = [*metadata.evaluations[1 - MAX_EVALUATION_COUNT :], record]
    return True
