"""Measures how the timeline's loss has changed, and how certain that change is."""

import math
from collections.abc import Callable, Iterator, Sequence
from typing import NamedTuple

import numpy as np

from fedpace.ledger.timeline.periods import merge_periods
from fedpace.ledger.timeline.state import LossSum, Period, sum_losses
from fedpace.protocol.quality_status import LossSource

# The fewest observations in a window. A trial is one or two, and so is an evaluation.
_MINIMUM_COUNTS = {"training": 20, "validation": 1, "hook": 1}
_MINIMUM_STRATUM_COUNT = 5  # Fewer training losses do not show their own variance.
_PART_COUNTS = (4, 16)
_WINDOW_GROWTH_RATIO = 4


class LossChange(NamedTuple):
    """The fall of a loss and its standard error, relative to the larger of the two levels."""

    gain: float = 0.0
    error: float = math.inf
    before: float = 0.0
    after: float = 0.0

    def has_fallen(self, gain: float) -> bool:
        return self.gain >= max(gain, 3 * self.error)

    def has_risen(self, ratio: float) -> bool:
        return -self.gain >= max(1 - 1 / ratio, 3 * self.error)


class LossHistory:
    """The observations of one source. Short windows show a whole change, long ones a small one."""

    def __init__(self, source: LossSource, periods: Sequence[Period], window_count: int) -> None:
        """The latest level averages at most `window_count` observations."""
        self._source = source
        self._periods = [period for period in periods if self._count_observations(period)]
        quarter_count = sum(map(self._count_observations, self._periods)) // 4
        self._first_windows = list(self._list_windows(self._periods, quarter_count))
        latest_count = min(window_count, quarter_count)
        self._latest_windows = list(self._list_windows(self._periods[::-1], latest_count))
        if source == "training":  # A few consecutive reports can come from similar devices.
            self._latest_windows = self._latest_windows[-2:]

    def list_total_changes(self) -> list[LossChange]:
        """Compare the start with the latest level, from the earliest and most precise on."""
        return [
            compare_losses(self._source, [first], [latest])
            for latest in reversed(self._latest_windows)
            for first in self._first_windows
        ]

    def find_smallest_gain(self) -> LossChange:
        """Return the comparison of the start with the latest level that limits the gain most."""
        changes = (
            compare_losses(self._source, [first], self._latest_windows[-1:])
            for first in self._first_windows
        )
        return min(changes, key=lambda item: item.gain + 3 * item.error, default=LossChange())

    def compare_means(self) -> LossChange:
        """Compare the first mean with the latest, whichever devices reported them."""
        if not self._first_windows or not self._latest_windows:
            return LossChange()
        first, latest = (
            sum(_list_strata(self._source, windows[0]).values(), LossSum())
            for windows in (self._first_windows, self._latest_windows)
        )
        return _compare_pairs(self._source, [(first, latest)])

    def list_rises(self, ratio: float) -> Iterator[LossChange]:
        """Yield the significant rises by `ratio`, from any part of the history, that still last."""
        # The first delays include the idle time before training, so their buckets are wrong.
        periods = self._periods[1:] if self._source == "training" else self._periods
        for count in _PART_COUNTS:
            for part in filter(None, split_periods(periods, count, self._count_observations)):
                earlier = merge_periods(part)
                if self._count_observations(earlier) < _MINIMUM_COUNTS[self._source]:
                    continue
                for latest in self._latest_windows:
                    # A window is merged backward, so `last_version` is that of its oldest period.
                    if part[0].last_version > latest.last_version:
                        break
                    change = compare_losses(self._source, [earlier], [latest])
                    if not change._replace(error=0.0).has_risen(ratio):
                        break
                    if change.has_risen(ratio):
                        yield change

    def _count_observations(self, period: Period) -> int:
        return sum(loss.count for loss in _list_strata(self._source, period).values())

    def _list_windows(self, periods: Sequence[Period], max_count: int) -> Iterator[Period]:
        """Yield the totals of growing prefixes, of up to `max_count` observations."""
        count, target_count = 0, _MINIMUM_COUNTS[self._source]
        for length, period in enumerate(periods, 1):
            if (count := count + self._count_observations(period)) >= target_count:
                yield merge_periods(periods[:length])
                if count >= max_count:
                    return
                target_count = min(_WINDOW_GROWTH_RATIO * count, max_count)


def split_periods(
    periods: Sequence[Period], part_count: int, get_count: Callable[[Period], int]
) -> list[list[Period]]:
    """Return consecutive parts with about equal sums of `get_count`, whose total must not be 0."""
    parts: list[list[Period]] = [[] for _ in range(part_count)]
    earlier_count, total_count = 0, sum(map(get_count, periods))
    for period in periods:
        parts[min(part_count * earlier_count // total_count, part_count - 1)].append(period)
        earlier_count += get_count(period)
    return parts


def compare_losses(
    source: LossSource, earlier: Sequence[Period], later: Sequence[Period]
) -> LossChange:
    """Compare within each delay bucket: slow devices report last, and may have other losses."""
    if not earlier or not later:
        return LossChange()
    first, second = (_list_strata(source, merge_periods(item)) for item in (earlier, later))
    minimum_count = _MINIMUM_STRATUM_COUNT if source == "training" else 1
    first, second = (
        {key: loss for key, loss in strata.items() if loss.count >= minimum_count}
        for strata in (first, second)
    )
    pairs = [(first[key], second[key]) for key in first if key in second]
    # Buckets that have emptied while others have filled hold the same devices, at a new speed.
    emptied = sum_losses(loss for key, loss in first.items() if key not in second)
    filled = sum_losses(loss for key, loss in second.items() if key not in first)
    if emptied and filled:
        pairs.append((emptied, filled))
    return _compare_pairs(source, pairs)


def compare_uncut_losses(earlier: Period, later: Period) -> LossChange:
    if earlier.uncut_loss is None or later.uncut_loss is None:
        return LossChange()
    return _compare_pairs("training", [(earlier.uncut_loss, later.uncut_loss)])


def _compare_pairs(source: LossSource, pairs: Sequence[tuple[LossSum, LossSum]]) -> LossChange:
    if not pairs:
        return LossChange()
    shares = np.array([old.count for old, _ in pairs], np.float64)
    shares /= shares.sum()
    before, after = (shares @ [[old.mean, new.mean] for old, new in pairs]).tolist()
    errors = [math.hypot(*(_estimate_error(source, loss) for loss in pair)) for pair in pairs]
    scale = max(abs(before), abs(after)) or math.inf
    return LossChange(
        (before - after) / scale, math.hypot(*(shares * errors)) / scale, before, after
    )


def _estimate_error(source: LossSource, loss: LossSum) -> float:
    """A few trials do not show their scatter, so assume that reports scatter by their own mean."""
    if source == "validation":
        return max(loss.standard_error, abs(loss.mean) / math.sqrt(loss.weight * loss.count))
    return loss.standard_error


def _list_strata(source: LossSource, period: Period) -> dict[int, LossSum]:
    if source == "training":
        losses = {bucket: totals.training_loss for bucket, totals in period.speeds.items()}
        return {bucket: loss for bucket, loss in losses.items() if loss.count}
    total = period.hook_loss if source == "hook" else period.validation_loss
    return {0: total} if total else {}
