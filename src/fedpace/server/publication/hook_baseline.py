"""The loss with which the evaluation hook's score of a new version is compared.

It is the best loss of any offered version, since many small regressions would otherwise add up.
The served weights are scored again each time, which shows whether the logged losses still apply.
"""

import math
import statistics
from collections.abc import Awaitable, Callable, Mapping, Sequence
from dataclasses import dataclass

from fedpace.ledger.records import LOSS_NAME, EvaluationRecord
from fedpace.server.publication.hook_process import HookResultError

BEST_LOSS_NAME = "best_loss"
NOISE_RATIO_NAME = "loss_noise_ratio"

_Scores = Mapping[str, float]
_ScoreFunction = Callable[[], Awaitable[_Scores]]

_ROUNDING_TOLERANCE = 1e-9
# A noisy hook's data has changed if its logged loss is this many deviations from new samples.
_DEVIATION_COUNT, _SAMPLE_COUNT = 10.0, 6
_ATTEMPT_COUNT = 3
# Independent noise separates two such samples of equal losses with a probability below 4e-7.
_COMPARISON_COUNT = 12
_MAX_NOISE_RATIO, _NOISE_DECAY = 0.1, 0.999  # The decay is per evaluation.


@dataclass
class HookNoise:
    """Repeated scores of a discrete metric are often equal, so one evaluation can miss noise."""

    ratio: float = 0.0  # The largest recent spread of the same weights' losses, over their size.

    def add_losses(self, losses: Sequence[float]) -> None:
        ratio = (max(losses) - min(losses)) / (max(map(abs, losses)) or 1.0)
        self.ratio = max(self.ratio, min(ratio, _MAX_NOISE_RATIO))


def load_hook_noise(evaluations: Sequence[EvaluationRecord], hook: str) -> HookNoise:
    """Return the estimate that was logged with the latest scores, unless another hook gave them."""
    latest = next((item for item in reversed(evaluations) if item.scores), None)
    if latest is None or latest.hook not in ("", hook):
        return HookNoise()
    return HookNoise(latest.scores.get(NOISE_RATIO_NAME, 0.0))


async def compute_best_loss(
    score_served: _ScoreFunction,
    score_candidate: _ScoreFunction,
    served_scores: _Scores,
    candidate_scores: Sequence[_Scores],
    noise: HookNoise,
) -> float:
    """Return the best loss on the hook's current data, or raise HookError if it is unknown.

    `served_scores` are the logged ones, and `candidate_scores` those of the versions that the hook
    has accepted and the validation gate may still serve.
    """
    best_loss = min(
        scores.get(BEST_LOSS_NAME, math.inf) for scores in (served_scores, *candidate_scores)
    )
    if not served_scores:
        return min(best_loss, await _score_initial_weights(score_served, score_candidate))
    logged_loss = served_scores[LOSS_NAME]
    noise.ratio *= _NOISE_DECAY
    loss = await _find_changed_loss(score_served, logged_loss, noise)
    # Accepted scores are the lucky ones, so each such rise would let the best loss rise too.
    if loss is None or 0 < loss - logged_loss <= 2 * noise.ratio * abs(loss):
        return best_loss
    # The served version keeps its distance from the best, or each change would allow a regression.
    excess = logged_loss - served_scores.get(BEST_LOSS_NAME, logged_loss)
    return loss - excess * abs(loss / logged_loss) if logged_loss else loss


async def is_always_better(
    score_served: _ScoreFunction, score_candidate: _ScoreFunction, candidate_loss: float
) -> bool:
    """Return whether every repeated loss of the candidate is below every served loss.

    The calls do not alternate, because the hook may alternate between batches. `candidate_loss`
    precedes them, so a trend of the data cannot favour the candidate either.
    """
    served_loss = math.inf
    for _ in range(_COMPARISON_COUNT):
        served_loss = min(served_loss, (await score_served())[LOSS_NAME])
        if candidate_loss >= served_loss:
            return False
    for _ in range(_COMPARISON_COUNT - 1):
        if (await score_candidate())[LOSS_NAME] >= served_loss:
            return False
    return True


async def _find_changed_loss(
    score_served: _ScoreFunction, logged_loss: float, noise: HookNoise
) -> float | None:
    """Return the served weights' loss, or None if noise explains its distance to `logged_loss`."""
    losses: list[float] = []
    for _ in range(_SAMPLE_COUNT):
        losses.append((await score_served())[LOSS_NAME])
        noise.add_losses(losses)
        margin = _DEVIATION_COUNT * statistics.stdev(losses) if len(losses) > 1 else 0.0
        mean = statistics.mean(losses)
        if math.isclose(mean, logged_loss, rel_tol=_ROUNDING_TOLERANCE, abs_tol=margin):
            return None
    return mean


async def _score_initial_weights(
    score_served: _ScoreFunction, score_candidate: _ScoreFunction
) -> float:
    """Return the served weights' loss, or infinity if the hook refuses those weights only.

    An untrained model can have a non-finite loss. The calls alternate, so that a temporary failure
    of the hook is not taken for that.
    """
    for _ in range(_ATTEMPT_COUNT):
        try:
            return (await score_served())[LOSS_NAME]
        except HookResultError:
            await score_candidate()
    return math.inf
