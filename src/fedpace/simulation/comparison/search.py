"""Pattern search on a grid that grows whenever its best point is at an edge."""

import math
from collections.abc import Callable, Mapping, Sequence
from typing import NamedTuple

Point = dict[str, float]

# A smaller relative gain is noise, and following it would only spend trials.
_MINIMUM_GAIN = 0.002


class GeometricAxis(NamedTuple):
    """Has no edge other than the limits of the parameter's valid range."""

    factor: float
    minimum: float = 1e-12
    maximum: float = 1e12
    is_integer: bool = False

    def move_value(self, value: float, direction: int) -> float:
        moved = value * self.factor**direction
        moved = round(moved) if self.is_integer else float(f"{moved:.12g}")
        return min(max(moved, self.minimum), self.maximum)


class ListedAxis(NamedTuple):
    """Increasing values that span the parameter's useful range."""

    values: Sequence[float]

    def move_value(self, value: float, direction: int) -> float:
        if direction > 0:
            return min((item for item in self.values if item > value), default=value)
        return max((item for item in self.values if item < value), default=value)


Axis = GeometricAxis | ListedAxis


class SearchResult(NamedTuple):
    point: Point
    loss: float
    is_converged: bool  # No neighbour is better; False if the trial limit ended the search.


def search_minimum(
    compute_loss: Callable[[Point], float],
    axes: Mapping[str, Axis],
    starts: Sequence[Point],
    *,
    diagonals: Sequence[Sequence[str]] = (),
    max_trial_count: int,
) -> SearchResult:
    """Move from the best of `starts` along each axis and diagonal for as long as the loss falls."""
    losses: dict[tuple[tuple[str, float], ...], float] = {}
    is_converged = True

    def get_loss(point: Point) -> float:
        nonlocal is_converged
        key = tuple(sorted(point.items()))
        if key not in losses:
            if len(losses) >= max(max_trial_count, len(starts)):
                is_converged = False
                return math.inf
            losses[key] = compute_loss(point)
        return losses[key]

    best, previous = min(starts, key=get_loss), None
    while best is not previous:
        previous = best
        for names in [*([name] for name in axes), *diagonals]:
            for direction in (-1, 1):
                while True:
                    moves = {name: axes[name].move_value(best[name], direction) for name in names}
                    loss, best_loss = get_loss(best | moves), get_loss(best)
                    # While every trial diverges, only lower values along the first axis can help.
                    is_escape = math.isinf(best_loss) and direction < 0 and is_converged
                    if best | moves == best or not (
                        is_escape or loss < best_loss * (1 - _MINIMUM_GAIN)
                    ):
                        break
                    best = best | moves
    best = dict(min(losses, key=losses.__getitem__))
    return SearchResult(best, get_loss(best), is_converged)
