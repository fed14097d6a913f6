"""Plots a fleet run: held-out loss, upload rate and staleness over fleet time."""

from collections.abc import Iterable, Sequence
from pathlib import Path

from matplotlib.axes import Axes
from matplotlib.figure import Figure
from matplotlib.ticker import LogLocator

from fedpace.simulation.fleet.reports import FleetResult
from fedpace.simulation.scenario import Scenario

_HOUR_SECONDS = 3600


def write_plot(
    path: Path, scenario: Scenario, result: FleetResult, events: Iterable[tuple[float, str]] = ()
) -> None:
    """`events` are fleet times with labels."""
    samples = result.samples
    hours = [sample.time_seconds / _HOUR_SECONDS for sample in samples]
    figure = Figure(figsize=(9, 8), layout="constrained")
    all_axes = figure.subplots(3, sharex=True, height_ratios=[2, 1, 1])
    loss_axes, rate_axes, staleness_axes = all_axes
    figure.suptitle(
        f"{result.device_count:,} devices: {result.acknowledged_count:,} updates acknowledged, "
        f"{result.lost_count} lost, {samples[-1].version - samples[0].version:,} versions published"
    )
    loss_axes.plot(hours, [sample.evaluation.loss for sample in samples], label="All classes")
    loss_axes.plot(
        hours, [sample.evaluation.worst_class_loss for sample in samples], label="Worst class"
    )
    loss_axes.set(yscale="log", ylabel="Held-out loss")
    loss_axes.yaxis.set_major_locator(LogLocator(subs=(1, 2, 5)))
    loss_axes.yaxis.set_major_formatter("{x:g}")
    loss_axes.yaxis.set_minor_formatter("")
    rates = [sample.uploads_per_second for sample in samples]
    rate_axes.stairs(rates[1:], hours, fill=True)
    rate_axes.set(ylabel="Uploads per wall second")
    _plot_optional(staleness_axes, hours, [item.median_staleness for item in samples], "Median")
    _plot_optional(staleness_axes, hours, [item.max_staleness for item in samples], "Maximum")
    staleness_axes.set(ylabel="Staleness (versions)", xlabel="Fleet hours", xlim=(0, hours[-1]))
    staleness_axes.legend(loc="upper left")

    for axes in all_axes:
        axes.grid(alpha=0.3)
        for index, outage in enumerate(scenario.outages):
            start = outage.start_seconds / _HOUR_SECONDS
            end = start + outage.duration_seconds / _HOUR_SECONDS
            axes.axvspan(start, end, color="0.9", zorder=0, label=None if index else "Outage")
    for (time_seconds, label), color in zip(events, ("tab:red", "tab:green"), strict=False):
        for axes in all_axes:
            axes.axvline(time_seconds / _HOUR_SECONDS, color=color, linestyle="--", label=label)
    loss_axes.legend(loc="upper right")
    figure.savefig(path, dpi=110)


def _plot_optional(
    axes: Axes, hours: Sequence[float], values: Sequence[int | None], label: str
) -> None:
    axes.plot(hours, [float("nan") if value is None else value for value in values], label=label)
