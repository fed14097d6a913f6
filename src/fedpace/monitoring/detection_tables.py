"""The text and the charts of a DetectionStatus, for the commands and the dashboard."""

from collections.abc import Sequence
from typing import NamedTuple

from fedpace.monitoring.tables import Row
from fedpace.protocol.detection_status import DetectionStatus, LabelMetrics, ModelStatus
from fedpace.protocol.metrics import FALSE_ALARM_RATE, PRECISION, RECALL

_TITLES = {PRECISION: "precision", RECALL: "recall", FALSE_ALARM_RATE: "false alarms"}
_HEADROOM_RATIO = 1.25


class MetricChart(NamedTuple):
    """Coordinates run from 0 to 100, with y downwards. The accepted versions are equally spaced."""

    name: str
    title: str
    path: str
    withheld_path: str
    limit_positions: list[float]  # Of the configured rate, or of the metric's bounds.
    value_ticks: dict[float, str]
    version_ticks: dict[float, int]


def describe_detection(status: DetectionStatus | None) -> dict[str, str]:
    """Return lines by their heading."""
    if status is None:
        return {}
    channels = status.list_channels().items()
    lines = {"detection": "; ".join(_describe_model(status, *item) for item in channels)}
    bounds = [f"{name} {low:.4g} to {high:.4g}" for name, (low, high) in status.bounds.items()]
    return lines | ({"bounds": ", ".join(bounds)} if bounds else {})


def build_model_rows(models: Sequence[ModelStatus]) -> list[Row]:
    """Return the newest version first."""
    names = _list_metric_names([item for model in models for item in model.labels[:1]])
    return [
        {
            "version": model.version,
            "gate": "accepted" if model.is_accepted else "withheld",
            "threshold": f"{model.threshold.score:.6g}" if model.threshold else None,
            **_format_metrics(model.labels[0] if model.labels else None, names),
        }
        for model in reversed(models)
    ]


def build_metric_rows(model: ModelStatus) -> list[Row]:
    names = _list_metric_names(model.labels)
    return [
        {"label": item.label or "all devices", **_format_metrics(item, names)}
        for item in model.labels
    ]


def build_metric_charts(status: DetectionStatus | None) -> list[MetricChart]:
    charts = (_build_chart(status, name) for name in _TITLES) if status else ()
    return [chart for chart in charts if chart is not None]


def _build_chart(status: DetectionStatus, name: str) -> MetricChart | None:
    points = [
        (model, value)
        for model in status.models
        if model.labels and (value := model.labels[0].values.get(name)) is not None
    ]
    if not points:
        return None
    limits = [*status.bounds.get(name, ()), status.false_alarm_rate * (name == FALSE_ALARM_RATE)]
    limits = [limit for limit in limits if 0 < limit < 1]
    top = min(_HEADROOM_RATIO * max([*limits, *(value for _, value in points)]), 1.0) or 1.0
    last_index = len(points) - 1

    def locate_index(index: int) -> float:
        return round(100 * index / last_index, 2) if last_index else 50.0

    def locate_value(value: float) -> float:
        return round(100 * (1 - value / top), 2)

    coordinates: dict[bool, list[str]] = {True: [], False: []}
    for index, (model, value) in enumerate(points):
        coordinates[model.is_accepted].append(f"{locate_index(index)},{locate_value(value)}")
    # `h0` makes a line of one point visible, as a dot.
    return MetricChart(
        name,
        _TITLES[name],
        f"M{' '.join(coordinates[True])}h0" if coordinates[True] else "",
        "".join(f"M{point}h0" for point in coordinates[False]),
        list(map(locate_value, limits)),
        {locate_value(value): _format_share(value) for value in (0, top / 2, top)},
        {locate_index(index): points[index][0].version for index in (0, last_index)},
    )


def _describe_model(status: DetectionStatus, channel: str, model: ModelStatus) -> str:
    parts = []
    if (threshold := model.threshold) is not None and status.false_alarm_rate:
        parts.append(
            f"threshold {threshold.score:.6g} for {_format_share(threshold.false_alarm_rate)} "
            f"(n={threshold.device_count:,}"
            + (f", and {threshold.outlier_count:,} outliers)" if threshold.outlier_count else ")")
        )
    elif status.false_alarm_rate:
        parts.append("no threshold yet")
    for metrics in model.labels[:1]:
        parts += [
            f"{_TITLES.get(name, name)} {_format_share(value)}"
            for name, value in metrics.values.items()
        ]
    return f"{channel} version {model.version}: {', '.join(parts) or 'no metric yet'}"


def _list_metric_names(labels: Sequence[LabelMetrics]) -> list[str]:
    return [*_TITLES, *sorted({name for item in labels for name in item.counters})]


def _format_metrics(metrics: LabelMetrics | None, names: Sequence[str]) -> dict[str, object]:
    """A counter's heading has a suffix, so that its name cannot replace another column."""
    cells: dict[str, object] = {"reports": metrics.report_count if metrics else 0}
    for name in names:
        value = metrics.values.get(name) if metrics else None
        text = None if value is None else _format_share(value)
        if text and metrics and name in metrics.counters:
            text = f"{metrics.counters[name]:,} ({text})"
        cells[_TITLES.get(name, f"{name} rows")] = text
    return cells


def _format_share(value: float) -> str:
    return f"{100 * value:.3g}%"
