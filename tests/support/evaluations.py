"""Records of an evaluation hook without noise, as a publisher logs them."""

from fedpace.ledger.records import EvaluationRecord, HookLosses
from fedpace.serving.hook_review import review_version


def build_evaluation(metadata, entry, loss=1.0):
    """Served weights that have no score yet get the same `loss`."""
    losses = HookLosses(metadata.inference_version, (metadata.inference_scores.get("loss", loss),))
    verdict = review_version(metadata, entry.version, {"loss": loss}, losses)
    return EvaluationRecord(entry.version, entry.inference, *verdict, losses=losses)
