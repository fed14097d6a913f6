"""Compares the latest reported losses with earlier ones.

The gate compares two models at the same time, so it cannot see a loss that rises for both.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedpace.ledger.rows import Rows
from fedpace.ledger.timeline.loss_panel import LOSS_DTYPE, get_rows
from fedpace.ledger.timeline.outliers import get_lower_median
from fedpace.ledger.timeline.state import LossPanel, LossSnapshot, LossSum
from fedpace.ledger.timeline.updates import FORMAT_3_ABSURD_LOSS_RATIO

_Losses = NDArray[np.float32]

_NORMAL_VALUE = 3.0  # Of the confidence bounds.
_MIN_PAIR_COUNT = 8
# So many devices can be defective. Their losses are lowered to the next highest, unless they are
# plausible and double the mean.
_DEFECT_COUNT, _DEFECT_SHARE = 2, 0.01
_MAJORITY_SHARE = 0.75
_GROUP_RISE_FACTOR, _GROUP_NORMAL_VALUE = 2.5, 2.0
_MIN_GROUP_SHARE, _MIN_ADDED_LOSS_SHARE = 0.1, 0.05
_CERTAIN_GROUP_NORMAL_VALUE, _CERTAIN_GROUP_COUNT_RATIO = 2.5, 8
_DAY_SECONDS, _SAME_HOUR_SECONDS = 86400.0, 7200.0
_WINDOW_COUNT, _MAX_WINDOW_RATIO = 8, 16


class GroupRise(NamedTuple):
    """The devices whose loss is several times higher."""

    share: float = 0.0
    is_distinct: bool = False  # Neither noise nor a rise of the whole fleet explains them.
    is_certain: bool = False  # That holds even for the best of many comparisons.
    is_worst: bool = False  # Their loss is also several times that of the other devices.


class LossChange(NamedTuple):
    before: float
    after: float
    standard_error: float  # Of their difference.
    sample_count: int
    is_confirmed: bool = False  # Other evidence shows that it is no chance.
    group: GroupRise = GroupRise()

    @property
    def ratio(self) -> float:
        """The change as a share of `before`. Losses can be negative."""
        return (self.after - self.before) / (abs(self.before) or math.ulp(1.0))

    @property
    def is_significant(self) -> bool:
        """The normal value is widened to Student's for a small sample."""
        normal_value = _NORMAL_VALUE * (1 + _NORMAL_VALUE / max(self.sample_count - 1, 1))
        return (
            self.is_confirmed or abs(self.after - self.before) > normal_value * self.standard_error
        )

    def has_risen(self, ratio: float) -> bool:
        return self.ratio >= ratio and self.is_significant

    def has_fallen(self, ratio: float) -> bool:
        return -self.ratio >= ratio and self.is_significant

    def rules_out_fall(self, ratio: float) -> bool:
        return self.before - self.after + 2 * self.standard_error < ratio * abs(self.before)


class LossChanges(NamedTuple):
    """Changes up to the latest reports."""

    subject: str  # As in "the hook's loss".
    total: LossChange  # From the first reports.
    recent: LossChange  # Over the latter half of the history.
    others: list[LossChange]  # From further earlier times.
    daily: LossChange | None = None  # From the same hour of the previous day.
    majority: LossChange | None = None  # As `total`, without the devices with the highest losses.
    last_day: Sequence[LossChange] = ()  # Those of `others` from times after that of `daily`.
    lasting: LossChange | None = None  # From the lowest lasting level before the last day.
    is_served: bool = False  # The losses are those of the served weights.

    def describe(self, change: LossChange, verb: str) -> str:
        return f"{self.subject} {verb} from {change.before:.3g} to {change.after:.3g}"


def compare_panel(panel: LossPanel, pooled: LossChanges | None) -> LossChanges | None:
    """Pair each device's latest loss with its earlier ones. Return None for too few pairs.

    `pooled` compares all reports, of which a small fleet has far more than pairs.
    """
    rows = get_rows(panel)

    def pair_snapshot(snapshot: LossSnapshot) -> tuple[_Losses, _Losses]:
        losses = np.frombuffer(snapshot.losses, LOSS_DTYPE)
        known = rows[: len(losses)]
        is_paired = (known["first_version"] <= snapshot.version) & (
            known["version"] > snapshot.version
        )
        return losses[is_paired], known["loss"][is_paired]

    repeated = rows[rows["version"] > rows["first_version"]]
    first, latest = repeated["first_loss"], repeated["loss"]
    if (total := _compare_confirmed(first, latest, pooled.others[:2] if pooled else [])) is None:
        return None
    snapshots, lasting = panel.snapshots, None
    if panel.baseline is not None:
        lasting = _compare_lasting_losses(rows, panel.baseline, snapshots[len(snapshots) // 2])
    # The first and the latest snapshots pair few devices, which need not resemble the others.
    changes = {
        item: change
        for item in snapshots
        if (change := _compare_pairs(*pair_snapshot(item)))
        and 2 * change.sample_count >= total.sample_count
    }
    middle_version = (repeated["first_version"].min() + repeated["version"].max()) / 2
    middle = min(changes, key=lambda item: abs(item.version - middle_version), default=None)
    yesterday_seconds = panel.snapshots[-1].time_seconds - _DAY_SECONDS
    distances = {item: abs(item.time_seconds - yesterday_seconds) for item in changes}
    yesterday = min(distances, key=distances.__getitem__, default=None)
    # Selecting by the first loss alone would favour devices whose first report was low by chance.
    magnitudes = np.maximum(np.abs(first), np.abs(latest))
    is_typical = magnitudes <= np.quantile(magnitudes, _MAJORITY_SHARE)
    before, after = pair_snapshot(middle) if middle else (first, latest)
    recent = _compare_confirmed(before, after, [pooled.recent] if pooled else [])
    return LossChanges(
        "the training loss of the same devices",
        total,
        recent or total,
        list(changes.values()),
        changes[yesterday] if yesterday and distances[yesterday] <= _SAME_HOUR_SECONDS else None,
        _compare_pairs(first[is_typical], latest[is_typical]),
        [change for item, change in changes.items() if item.time_seconds > yesterday_seconds],
        lasting,
    )


def _compare_lasting_losses(
    rows: Rows, lowest: LossSnapshot, recent: LossSnapshot
) -> LossChange | None:
    """A device counts with the lower of two later losses, so that noise shows no group."""
    before, between = (np.frombuffer(item.losses, LOSS_DTYPE) for item in (lowest, recent))
    known = rows[: len(before)]
    is_paired = (known["first_version"] <= lowest.version) & (known["version"] > lowest.version)
    after = np.minimum(known["loss"], between[: len(before)])
    return _compare_pairs(before[is_paired], after[is_paired])


def _compare_confirmed(
    before: _Losses, after: _Losses, pooled: Sequence[LossChange]
) -> LossChange | None:
    """A doubling or halving that few devices cause counts if the pooled reports show it too."""
    robust, whole = _compare_pairs(before, after), _compare_pairs(before, after, is_robust=False)
    if robust is None or whole is None:
        return None
    if any(item.has_risen(1) for item in pooled) and max(robust.ratio, whole.ratio) >= 1:
        return (whole if whole.ratio >= 1 else robust)._replace(is_confirmed=True)
    has_halved = robust.ratio <= -0.5 and any(item.has_fallen(0.5) for item in pooled)
    return robust._replace(is_confirmed=has_halved)


def _compare_pairs(before: _Losses, after: _Losses, *, is_robust: bool = True) -> LossChange | None:
    """Without `is_robust`, only the losses that the pooled reports discard count as defective."""
    if (count := len(before)) < _MIN_PAIR_COUNT:
        return None
    pairs = np.array([before, after], np.float64)
    magnitudes = np.sort(np.abs(pairs).max(axis=0))
    limit = magnitudes[-1 - max(_DEFECT_COUNT, int(_DEFECT_SHARE * count))]
    if not is_robust:
        is_plausible = magnitudes <= FORMAT_3_ABSURD_LOSS_RATIO * np.median(magnitudes)
        limit = magnitudes[is_plausible].max(initial=limit)
    pairs = pairs.clip(-limit, limit)
    error = float(np.std(pairs[1] - pairs[0], ddof=1)) / math.sqrt(count)
    before_mean, after_mean = pairs.mean(axis=1).tolist()
    return LossChange(before_mean, after_mean, error, count, group=_find_group_rise(*pairs))


def _find_group_rise(before: NDArray[np.float64], after: NDArray[np.float64]) -> GroupRise:
    """A sign test: noise puts as many ratios far below the median ratio as far above it."""
    if np.count_nonzero(is_positive := (before > 0) & (after > 0)) < _MIN_PAIR_COUNT:
        return GroupRise()
    changes, bound = np.log(after[is_positive] / before[is_positive]), math.log(_GROUP_RISE_FACTOR)
    median, is_risen = get_lower_median(changes), changes >= bound
    share = np.count_nonzero(is_risen) / len(before)
    # If most devices have risen, those that have not are the exception.
    distance = bound - median if median < bound else -bound
    deviations = (changes - median) / distance
    count, opposite_count = int((deviations >= 1).sum()), int((deviations <= -1).sum())
    score = (count - opposite_count) / math.sqrt(max(count + opposite_count, 1))
    if count - opposite_count < _MIN_GROUP_SHARE * len(before) or score < _GROUP_NORMAL_VALUE:
        return GroupRise(share)
    added_loss = (after - before)[is_positive][is_risen].sum()
    # While the mean falls, devices that were fitted first may only be meeting the others.
    losses = after[is_positive]
    is_worst = losses[is_risen].mean() >= _GROUP_RISE_FACTOR * get_lower_median(losses[~is_risen])
    is_certain = (
        (is_worst or after.mean() >= before.mean())
        and score >= _CERTAIN_GROUP_NORMAL_VALUE
        and count >= _CERTAIN_GROUP_COUNT_RATIO * opposite_count
        and added_loss >= _MIN_ADDED_LOSS_SHARE * np.abs(after).sum()
    )
    return GroupRise(share, True, bool(is_certain), bool(is_worst))


def compare_series(
    subject: str, series: Sequence[LossSum | None], min_count: int
) -> LossChanges | None:
    """Compare windows of at least `min_count` observations, where the devices cannot be paired."""
    sums = [item for item in series if item and item.count]
    window_count = max(sum(item.count for item in sums) // _WINDOW_COUNT, min_count)
    latest = _pop_window(sums, -1, min(window_count, _MAX_WINDOW_RATIO * min_count))
    windows = [_pop_window(sums, 0, min_count)]  # The first is short, to show the whole fall.
    while sums:
        windows.append(_pop_window(sums, 0, window_count))
    changes = [
        LossChange(
            item.mean,
            latest.mean,
            math.hypot(item.standard_error, latest.standard_error),
            item.count + latest.count,
        )
        for item in windows
        if item.count >= min_count
    ]
    return (
        LossChanges(subject, changes[0], changes[len(changes) // 2], changes) if changes else None
    )


def _pop_window(sums: list[LossSum], index: int, count: int) -> LossSum:
    total = LossSum()
    while sums and total.count < count:
        total += sums.pop(index)
    return total
