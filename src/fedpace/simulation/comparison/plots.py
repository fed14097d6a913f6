"""The figures of a comparison report."""

import base64
import io

import matplotlib
import numpy as np
from matplotlib.axes import Axes
from matplotlib.figure import Figure
from matplotlib.ticker import LogLocator

from fedpace.model.arithmetic import Float64Array
from fedpace.simulation.comparison.run import Entry, Ranking

# A diverged baseline must not flatten the other curves.
_MAX_LOSS_RATIO = 1.5
# Separate figures can stack in a narrow window.
_DESCRIPTIONS = (
    "Each policy's loss over time",
    "Each policy's loss on the worst class over time",
    "Each policy's loss over uploaded bytes",
    "Each policy's weight by cohort",
)


def render_ranking(ranking: Ranking) -> dict[str, str]:
    """Return a ranking's plots as PNG data URLs, by description. Curves are medians over seeds."""
    with matplotlib.rc_context({"text.parse_math": False}):
        figures = [Figure(figsize=(5.2, 4.6), layout="constrained") for _ in _DESCRIPTIONS]
        loss_axes, class_axes, bytes_axes, weight_axes = (item.add_subplot() for item in figures)
        for index, entry in enumerate(ranking.entries):
            hours = entry.results[0].get_times() / 3600
            losses, worst_losses, gigabytes = _compute_median_curves(entry)
            color, width = (f"C{index - 1}", 1.2) if index else ("black", 2.4)
            loss_axes.plot(hours, losses, color=color, linewidth=width, label=entry.name)
            class_axes.plot(hours, worst_losses, color=color, linewidth=width, label=entry.name)
            bytes_axes.plot(gigabytes, losses, color=color, linewidth=width, label=entry.name)
        target = float(np.median(ranking.targets))
        loss_axes.axhline(target, color="0.4", linestyle="--", linewidth=1, label="target")
        start, end = ranking.horizon.time_seconds / 3600, ranking.horizon.end_seconds / 3600
        loss_axes.axvspan(start, end, color="0.92", zorder=0, label="hold of the target")
        _label_loss_axes(loss_axes, "Fleet hours", "Held-out loss")
        _label_loss_axes(class_axes, "Fleet hours", "Loss of the worst class")
        _label_loss_axes(bytes_axes, "Uploaded GB", "Held-out loss")
        _plot_weight_shares(weight_axes, ranking)
        return dict(zip(_DESCRIPTIONS, map(_encode_figure, figures), strict=True))


def _encode_figure(figure: Figure) -> str:
    figure.legend(loc="outside upper center", ncols=2, frameon=False)
    image = io.BytesIO()
    figure.savefig(image, format="png", dpi=140)
    return "data:image/png;base64," + base64.b64encode(image.getvalue()).decode()


def _compute_median_curves(entry: Entry) -> Float64Array:
    values = [
        [
            (sample.inference.loss, sample.inference.worst_class_loss, sample.uploaded_bytes / 1e9)
            for sample in result.samples
        ]
        for result in entry.results
    ]
    curves: Float64Array = np.median(np.nan_to_num(values, nan=1e30, posinf=1e30), axis=0).T
    return curves


def _label_loss_axes(axes: Axes, horizontal_label: str, vertical_label: str) -> None:
    losses = [np.asarray(line.get_ydata()) for line in axes.lines]
    lowest, initial = min(curve.min() for curve in losses), losses[0][0]
    if lowest > 0:
        axes.set(yscale="log", ylim=(0.85 * lowest, _MAX_LOSS_RATIO * initial))
        axes.yaxis.set_major_locator(LogLocator(subs=(1, 2, 3, 5)))
        axes.yaxis.set_major_formatter("{x:g}")
        axes.yaxis.set_minor_formatter("")
    axes.set(xlabel=horizontal_label, ylabel=vertical_label)
    axes.grid(alpha=0.3)


def _plot_weight_shares(axes: Axes, ranking: Ranking) -> None:
    names, cohorts = [score.name for score in ranking.scores], ranking.scores[0].weight_shares
    colors = matplotlib.colormaps["Blues"](np.linspace(0.3, 0.9, len(cohorts)))
    offsets = np.zeros(len(names))
    for cohort, color in zip(cohorts, colors, strict=True):
        shares = [100 * score.weight_shares[cohort] for score in ranking.scores]
        axes.barh(names, shares, left=offsets, color=color, label=cohort)
        offsets += shares
    axes.set(xlabel="Share of applied weight by cohort (%)", xlim=(0, 100))
    axes.invert_yaxis()
