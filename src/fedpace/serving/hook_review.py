"""Decides from the evaluation hook's losses whether a version becomes a candidate.

The reference is the best loss of any offered version, since many small regressions would otherwise
add up. The served weights are scored again each time, which shows whether the logged losses still
apply. How many calls that takes depends on their results, so the publisher repeats the review with
one more loss until it ends. The state machine then repeats it with the logged losses.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

from fedpace.ledger.records import LOSS_NAME, HookLosses
from fedpace.ledger.settings import Settings
from fedpace.ledger.state import Metadata
from fedpace.serving.estimates import limit_loss

BEST_LOSS_NAME = "best_loss"
NOISE_RATIO_NAME = "loss_noise_ratio"

_ROUNDING_TOLERANCE = 1e-9
# A noisy hook's data has changed if its logged loss is this many deviations from new samples.
_DEVIATION_COUNT, _SAMPLE_COUNT = 10.0, 6
_ATTEMPT_COUNT = 3
# Independent noise separates two such samples of equal losses with a probability below 4e-7.
_COMPARISON_COUNT = 12
_MAX_NOISE_RATIO, _NOISE_DECAY = 0.1, 0.999  # The decay is per evaluation.


class HookVerdict(NamedTuple):
    scores: dict[str, float]  # The hook's, with the best loss and the noise. Empty: it failed.
    is_accepted: bool


class MissingLossError(Exception):
    """The review needs another call of the hook, on the served weights or else on the version's."""

    def __init__(self, *, is_served: bool) -> None:
        super().__init__(f"a loss with is_served={is_served} is missing")
        self.is_served = is_served


class _FailedCallError(Exception):
    """The hook raised an exception on the served weights."""


def review_version(
    metadata: Metadata, version: int, scores: dict[str, float], losses: HookLosses
) -> HookVerdict:
    """`scores` are the result of the hook's first call. Raise MissingLossError if undecided."""
    scores = {name: value for name, value in scores.items() if name != NOISE_RATIO_NAME}
    loss = scores[LOSS_NAME]
    if version == metadata.inference_version and not metadata.inference_scores:
        return HookVerdict(scores | {BEST_LOSS_NAME: loss}, True)
    reviewer = _Reviewer(metadata, losses)
    try:
        best_loss = min(loss, reviewer.compute_best_loss())
        is_accepted = _is_within_limit(metadata, loss, best_loss) or reviewer.is_always_better(loss)
    except _FailedCallError:
        return HookVerdict({}, False)
    if reviewer.noise_ratio:
        scores[NOISE_RATIO_NAME] = reviewer.noise_ratio
    return HookVerdict(scores | {BEST_LOSS_NAME: best_loss}, is_accepted)


def exceeds_lowered_limit(metadata: Metadata, previous: Settings, scores: dict[str, float]) -> bool:
    """Return whether the change from `previous` makes the hook refuse accepted `scores`."""
    ratio = metadata.settings.evaluation.max_regression_ratio
    return (
        ratio < previous.evaluation.max_regression_ratio
        and BEST_LOSS_NAME in scores
        and not _is_within_limit(metadata, scores[LOSS_NAME], scores[BEST_LOSS_NAME])
    )


def find_accepted_scores(metadata: Metadata, version: int) -> dict[str, float]:
    """Return the scores with which the hook in force has accepted `version`, if it has."""
    hook = metadata.settings.evaluation.hook
    for item in reversed(metadata.evaluations if hook else []):
        if item.version == version and item.is_accepted and item.hook in ("", hook):
            return item.scores
    return {}


def _is_within_limit(metadata: Metadata, loss: float, best_loss: float) -> bool:
    return loss <= best_loss + metadata.settings.evaluation.max_regression_ratio * abs(best_loss)


class _Reviewer:
    def __init__(self, metadata: Metadata, losses: HookLosses) -> None:
        self._served_losses, self._repeated_losses = iter(losses.served), iter(losses.repeated)
        self._served_scores = metadata.inference_scores
        # Of the versions that the hook has accepted, and that a trial may still serve.
        self._candidate_scores = [item.scores for item in metadata.gate.list_candidates()]
        # The largest recent spread of the same weights' losses, over their size. Repeated scores of
        # a discrete metric are often equal, so one evaluation can miss noise.
        self.noise_ratio = _NOISE_DECAY * _find_noise_ratio(metadata)

    def compute_best_loss(self) -> float:
        """Return the best loss on the hook's current data."""
        served_scores = self._served_scores
        best_loss = min(
            item.get(BEST_LOSS_NAME, math.inf) for item in (served_scores, *self._candidate_scores)
        )
        if not served_scores:
            return min(best_loss, self._find_initial_loss())
        logged_loss = served_scores[LOSS_NAME]
        loss = self._find_changed_loss(logged_loss)
        # Accepted scores are the lucky ones, so each such rise would let the best loss rise too.
        if loss is None or 0 < loss - logged_loss <= 2 * self.noise_ratio * abs(loss):
            return best_loss
        # The served version keeps its distance from the best, or each change would allow a rise.
        excess = logged_loss - served_scores.get(BEST_LOSS_NAME, logged_loss)
        return limit_loss(loss - excess * abs(loss / logged_loss) if logged_loss else loss)

    def is_always_better(self, loss: float) -> bool:
        """Return whether a noisy hook puts every loss of the version below every served loss.

        A change of the data that was taken for noise can leave the best loss unattainable. The
        calls do not alternate, because the hook may alternate between batches. `loss` precedes
        them, so a trend of the data cannot favour the version either.
        """
        if not self.noise_ratio or any(
            loss >= item.get(LOSS_NAME, math.inf) for item in self._candidate_scores
        ):
            return False
        served_loss = math.inf
        for _ in range(_COMPARISON_COUNT):
            if loss >= (served_loss := min(served_loss, self._take_served_loss())):
                return False
        return all(self._take_repeated_loss() < served_loss for _ in range(_COMPARISON_COUNT - 1))

    def _find_changed_loss(self, logged_loss: float) -> float | None:
        """Return the served weights' loss, or None if noise explains its distance to the logged."""
        losses: list[float] = []
        for _ in range(_SAMPLE_COUNT):
            losses.append(limit_loss(self._take_served_loss()))
            ratio = (max(losses) - min(losses)) / (max(map(abs, losses)) or 1.0)
            self.noise_ratio = max(self.noise_ratio, min(ratio, _MAX_NOISE_RATIO))
            mean, deviation = _compute_mean_and_deviation(losses)
            margin = _DEVIATION_COUNT * deviation
            if math.isclose(
                mean, limit_loss(logged_loss), rel_tol=_ROUNDING_TOLERANCE, abs_tol=margin
            ):
                return None
        return mean

    def _find_initial_loss(self) -> float:
        """Return the served weights' loss, or infinity if the hook refuses those weights only.

        An untrained model can have a non-finite loss. The calls alternate, so that a temporary
        failure of the hook is not taken for that.
        """
        for _ in range(_ATTEMPT_COUNT):
            try:
                return self._take_served_loss()
            except _FailedCallError:
                self._take_repeated_loss()
        return math.inf

    def _take_served_loss(self) -> float:
        for loss in self._served_losses:
            if loss is None:
                raise _FailedCallError
            return loss
        raise MissingLossError(is_served=True)

    def _take_repeated_loss(self) -> float:
        for loss in self._repeated_losses:
            return loss
        raise MissingLossError(is_served=False)


def _find_noise_ratio(metadata: Metadata) -> float:
    """Return the estimate that was logged with the latest scores, unless another hook gave them."""
    evaluations = metadata.evaluations if metadata.inference_scores else []
    latest = next((item for item in reversed(evaluations) if item.scores), None)
    if latest is None or latest.hook not in ("", metadata.settings.evaluation.hook):
        return 0.0
    return latest.scores.get(NOISE_RATIO_NAME, 0.0)


def _compute_mean_and_deviation(values: Sequence[float]) -> tuple[float, float]:
    """Every operation is correctly rounded, so each Python version gives the same bits."""
    mean = math.fsum(values) / len(values)
    square_sum = math.fsum((value - mean) * (value - mean) for value in values)
    return mean, math.sqrt(square_sum / max(len(values) - 1, 1))
