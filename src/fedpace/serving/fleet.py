"""What a trial needs to know about the devices that it has not heard from."""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedpace.serving.census import coverage, panel
from fedpace.serving.census.scan import count_labels, find_deficit
from fedpace.serving.census.state import Census, Trait
from fedpace.serving.state import SlowClasses

# A trial must hear from the devices with this share of the longest gaps between jobs.
_RARE_SHARE = 0.05
OFFLINE_GAP_RATIO = 3.0
# Slow devices are alike if no clusters have a deficit of them, or of the others, with this score.
_MIN_SLOW_COUNT, _DEFICIT_RATIO, _MAX_DEFICIT_SCORE = 40, 0.6, 2.0
_DELAY_QUANTILES = (0.15, 0.5, 0.8, 0.95)
# If the median device is slower than this share of `max_gap_seconds`, and the fastest ones are
# this many times faster than it, only those count as fast.
_MAX_FAST_DELAY_SHARE, _FAST_DELAY_RATIO = 1 / 8, 4.0


class FleetView(NamedTuple):
    # In the panel, which is the whole of a small fleet: all validators, and those not overdue.
    known_validator_count: int
    validator_count: int
    has_losses: bool  # Whether the devices that report training losses represent the fleet.
    loss_share: float  # Their share of it.
    slow_classes: SlowClasses
    long_gap_share: float  # Of the fleet: the devices with `SlowClasses.long_gap_seconds`.
    are_slow_devices_alike: bool  # Whether their updates are spread as those of the others are.
    unknown_share: float  # Those whose first job is lost, or slower than nearly all finished ones.
    fast_share: float  # Those below `SlowClasses.medium_delay_seconds`.
    max_delay_seconds: float  # Nearly all finished jobs were shorter.
    long_delay_seconds: float  # Infinity if the delays are all similar or short.
    long_delay_share: float  # Of the fleet: the devices with that delay, and the unknown ones.
    are_validators_biased: bool = False  # Whether a test has found that they have other data.
    median_gap_seconds: float = 0.0
    online_validator_count: int = 0  # Without the overdue ones that have never uploaded.
    sampling_ratio: int = 1  # The fleet's devices per device of the panel.
    listed_validator_count: int = 0  # The online ones of `validator_contacts.py`.


def describe_fleet(census: Census, now_seconds: float, max_gap_seconds: float) -> FleetView:
    rows = panel.get_rows(census)
    ages, has_uploaded = now_seconds - rows["seen_seconds"], panel.has_trait(rows, Trait.UPLOADS)
    # Before a device's second update, the time so far is a lower bound on its gap.
    has_gap = rows["gap_seconds"] > 0
    gaps = np.where(has_gap, rows["gap_seconds"], np.maximum(ages, rows["delay_seconds"]))
    is_online = ages <= np.where(has_gap, OFFLINE_GAP_RATIO * gaps, max_gap_seconds)
    gaps = np.minimum(gaps[is_online], max_gap_seconds)
    # Half of the quantile also covers the jitter of those devices' check-ins.
    long_gap_seconds = _compute_quantiles(gaps, [1 - _RARE_SHARE])[0] / 2
    delays = rows["delay_seconds"][is_online & has_uploaded]
    fast_seconds, medium_seconds, slow_seconds, max_seconds = _compute_quantiles(
        delays, _DELAY_QUANTILES
    )
    is_mostly_slow = medium_seconds > max(
        _MAX_FAST_DELAY_SHARE * max_gap_seconds, _FAST_DELAY_RATIO * fast_seconds
    )
    medium_seconds = fast_seconds if is_mostly_slow else medium_seconds
    unknown_count = _count_true(is_online & ~has_uploaded & (ages > max_seconds))
    # A job that is shorter than the median gap does not make its device miss requests. A long one
    # still answers after the others.
    median_gap_seconds = _compute_quantiles(gaps, [0.5])[0]
    short_seconds = min(median_gap_seconds, _MAX_FAST_DELAY_SHARE * max_gap_seconds)
    has_long_delays = max_seconds > max(2 * medium_seconds, short_seconds)
    long_delay_seconds = max_seconds / 2 if has_long_delays else math.inf
    device_count = max(unknown_count + len(delays), 1)
    can_validate = panel.has_trait(rows, Trait.VALIDATES)
    return FleetView(
        known_validator_count=panel.count_devices(census, can_validate),
        validator_count=panel.count_devices(census, can_validate & (is_online | ~has_uploaded)),
        has_losses=coverage.represents_fleet(census, Trait.REPORTS_LOSS),
        loss_share=_count_true(panel.has_trait(rows, Trait.REPORTS_LOSS))
        / max(_count_true(has_uploaded), 1),
        slow_classes=SlowClasses(medium_seconds, slow_seconds, long_gap_seconds),
        long_gap_share=_count_true(gaps >= long_gap_seconds) / max(len(gaps), 1),
        are_slow_devices_alike=_is_spread_evenly(
            census,
            [
                rows["delay_seconds"] >= medium_seconds,
                rows["delay_seconds"] >= slow_seconds,
                rows["gap_seconds"] >= long_gap_seconds,
            ],
        ),
        unknown_share=unknown_count / device_count,
        fast_share=_DELAY_QUANTILES[0 if is_mostly_slow else 1],
        max_delay_seconds=max_seconds,
        long_delay_seconds=long_delay_seconds,
        long_delay_share=(_count_true(delays >= long_delay_seconds) + unknown_count) / device_count,
        are_validators_biased=coverage.is_biased(census, Trait.VALIDATES),
        median_gap_seconds=median_gap_seconds,
        online_validator_count=panel.count_devices(census, can_validate & is_online),
        sampling_ratio=1 << census.level,
    )


def _is_spread_evenly(census: Census, masks: list[panel.Mask]) -> bool:
    """Return whether each mask of the panel's rows has its share of every cluster."""
    if not census.clusterings:
        return False
    labels = panel.get_rows(census)["labels"][:, census.clusterings[-1].column, 0]
    members = np.array(masks)
    tables = count_labels(labels, np.vstack([members, ~members])).sum(axis=2, keepdims=True)
    totals = np.broadcast_to(tables[0] + tables[len(masks)], tables.shape)
    deficit = find_deficit(tables, totals, True, _DEFICIT_RATIO)
    has_power = all(table.sum() >= _MIN_SLOW_COUNT for table in tables[:2])
    return has_power and (deficit is None or deficit.score <= _MAX_DEFICIT_SCORE)


def _compute_quantiles(values: NDArray[np.floating], probabilities: Sequence[float]) -> list[float]:
    ordered = np.sort(values) if len(values) else np.zeros(1)
    return [float(ordered[int(item * (len(ordered) - 1))]) for item in probabilities]


def _count_true(mask: panel.Mask) -> int:
    return int(np.count_nonzero(mask))
