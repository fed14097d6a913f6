"""The geometry of the dashboard's loss chart. Coordinates run from 0 to 100, with y downwards."""

import math
from collections.abc import Callable, Sequence
from itertools import groupby
from operator import attrgetter
from typing import NamedTuple

import numpy as np

from fedpace.ledger.timeline.state import Event, EventKind, LossSum, Period
from fedpace.monitoring.history import get_training_loss
from fedpace.monitoring.loss_estimates import compute_smoothing_count
from fedpace.monitoring.tables import format_time

_SERIES_LABELS = {
    "training": "Training loss that devices report",
    "hook": "Evaluation hook",
    "validation": "Served model, in the gate's trials",
}
_UNMARKED_KINDS = (EventKind.START, EventKind.RETENTION, EventKind.CREDENTIALS)
_MAX_POINT_COUNT = 60
_LABEL_DISTANCE = 4.0
# A point above this multiple of the 80th percentile is drawn at the top edge, outside the scale.
_OFF_SCALE_RATIO = 1e6


class Tick(NamedTuple):
    position: float
    label: str


class Mark(NamedTuple):
    position: float
    event: Event
    has_label: bool


class Series(NamedTuple):
    name: str
    label: str
    path: str  # One subpath between two rollbacks.


class Chart(NamedTuple):
    series: list[Series]
    withheld_path: str
    marks: list[Mark]
    time_ticks: list[Tick]
    loss_ticks: list[Tick]
    is_logarithmic: bool


class _Point(NamedTuple):
    time_seconds: float
    loss: float


def build_chart(periods: Sequence[Period], events: Sequence[Event]) -> Chart | None:
    """Return None if `periods` hold no loss. Events that precede them get no mark."""
    # Refusals alone must not stretch the time axis.
    if not (periods := [item for item in periods if item.speeds or not item.refusal_counts]):
        return None
    start = periods[0].start_seconds
    events = [
        item for item in events if item.kind not in _UNMARKED_KINDS and item.time_seconds >= start
    ]
    duration = max([periods[-1].end_seconds, *(item.time_seconds for item in events)]) - start
    step_seconds = duration / _MAX_POINT_COUNT
    lines = {name: _build_lines(periods, name, step_seconds) for name in _SERIES_LABELS}
    losses = [point.loss for series in lines.values() for line in series for point in line]
    withheld = [point for line in _build_lines(periods, "withheld", step_seconds) for point in line]
    losses += [point.loss for point in withheld]
    if not losses:
        return None
    scale = _LossScale(losses)

    def locate_time(time_seconds: float) -> float:
        return round(100 * (time_seconds - start) / duration, 2) if duration else 50.0

    def format_path(lines: Sequence[Sequence[_Point]]) -> str:
        """`h0` makes a line of one point visible, as a dot."""
        return "".join(
            "M" + " ".join(f"{locate_time(x)},{scale.locate_loss(y)}" for x, y in line) + "h0"
            for line in lines
        )

    pattern = "%H:%M:%S" if duration < 1800 else "%H:%M" if duration < 86400 else "%b %d %H:%M"
    return Chart(
        [
            Series(name, label, format_path(lines[name]))
            for name, label in _SERIES_LABELS.items()
            if lines[name]
        ],
        format_path([[point] for point in withheld]),
        _build_marks(events, locate_time),
        [Tick(100 * x, format_time(start + x * duration, pattern)) for x in (0, 1 / 3, 2 / 3, 1)],
        scale.list_ticks(),
        scale.is_logarithmic,
    )


class _LossScale:
    def __init__(self, losses: Sequence[float]) -> None:
        limit = _OFF_SCALE_RATIO * np.quantile(np.abs(losses), 0.8, method="lower")
        shown = [loss for loss in losses if abs(loss) <= limit]
        self._lowest, self._highest = min(shown), max(shown)
        self.is_logarithmic = 0 < 3 * self._lowest < self._highest
        if not self.is_logarithmic:
            # Noise on a flat loss must not fill the whole height, and look like a trend.
            margin = 0.1 * max(abs(self._lowest), abs(self._highest)) or 1.0
            self._lowest, self._highest = self._lowest - margin, self._highest + margin

    def locate_loss(self, loss: float) -> float:
        loss = min(max(loss, self._lowest), self._highest)
        values = self._lowest, loss, self._highest
        bottom, value, top = map(math.log, values) if self.is_logarithmic else values
        return round(100 * (top - value) / (top - bottom), 2)

    def list_ticks(self) -> list[Tick]:
        space = np.geomspace if self.is_logarithmic else np.linspace
        losses = space(self._lowest, self._highest, 5).tolist()
        return [Tick(self.locate_loss(loss), f"{loss:.3g}") for loss in losses]


def _build_lines(periods: Sequence[Period], name: str, step_seconds: float) -> list[list[_Point]]:
    """Average over `step_seconds`, or longer where training losses are too few to be smooth."""
    lines, get_loss = [], get_training_loss if name == "training" else attrgetter(f"{name}_loss")
    for _, items in groupby(periods, attrgetter("restart_version")):
        group = list(items)
        observations = [
            ((period.start_seconds + period.end_seconds) / 2, loss)
            for period in group
            if (loss := get_loss(period))
        ]
        minimum_count = 1
        if name == "training":
            minimum_count = compute_smoothing_count(group) // 4
        line, total, times = list[_Point](), LossSum(), list[float]()
        for index, (time_seconds, loss) in enumerate(observations, 1):
            total, times = total + loss, [*times, time_seconds]
            # The first point stays apart, since the loss falls fastest there.
            is_full = total.count >= minimum_count and (
                index == len(observations)
                or not line
                or observations[index][0] - times[0] >= step_seconds
            )
            if is_full or (not line and index == len(observations)):
                line.append(_Point(sum(times) / len(times), total.mean))
                total, times = LossSum(), []
        if line:
            lines.append(line)
    return lines


def _build_marks(events: Sequence[Event], locate_time: Callable[[float], float]) -> list[Mark]:
    """Where labels would overlap, a rollback keeps its own, and otherwise the latest event."""
    marks: list[Mark] = []
    for event in sorted(
        events, key=lambda item: (item.restored_version is None, -item.time_seconds)
    ):
        position = locate_time(event.time_seconds)
        is_free = all(
            abs(mark.position - position) >= _LABEL_DISTANCE for mark in marks if mark.has_label
        )
        marks.append(Mark(position, event, is_free))
    return marks
