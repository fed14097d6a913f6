"""The evaluation hook's transitions. Only a version that it accepts becomes a candidate."""

from msgspec.structs import replace

from fedpace.ledger.records import LOSS_NAME, EvaluationRecord, EvaluationStartRecord
from fedpace.ledger.state import Metadata
from fedpace.serving.hook_review import MissingLossError, review_version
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


def has_valid_verdict(metadata: Metadata, record: EvaluationRecord) -> bool:
    """Return whether the record's decision follows from its losses and the current state.

    A trial or the operator can change the reference while a record is in flight. The version is
    then scored again. A failure of the hook needs no evidence, since it serves nothing.
    """
    if LOSS_NAME not in record.scores:
        return not (record.scores or record.is_accepted)
    if record.losses is None or record.losses.served_version != metadata.inference_version:
        return False
    try:
        verdict = review_version(metadata, record.version, record.scores, record.losses)
    except MissingLossError:
        return False
    return verdict == (record.scores, record.is_accepted)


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
    result = replace(record, losses=None)
    metadata.evaluations = [*metadata.evaluations[1 - MAX_EVALUATION_COUNT :], result]
    return True
