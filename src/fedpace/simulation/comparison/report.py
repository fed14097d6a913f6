"""A comparison as table cells, as a JSON summary and as one self-contained HTML page."""

import math
from pathlib import Path
from statistics import median
from typing import Any

import jinja2

from fedpace.simulation.comparison.plots import render_ranking
from fedpace.simulation.comparison.run import Comparison, Entry, Ranking, Score

COLUMNS = (
    "Policy",
    "Held loss",
    "Worst class",
    "Time to target",
    "Speed-up",
    "Rejected",
    "Uploads",
)


def format_title(ranking: Ranking) -> str:
    horizon = ranking.horizon
    title = (
        f"Target {median(ranking.targets):.4g}: the best published baseline's loss from "
        f"{_format_hours(horizon.time_seconds)} to {_format_hours(horizon.end_seconds)}"
    )
    if horizon.start_seconds:
        title += f", timed from the drift at {_format_hours(horizon.start_seconds)}"
    return title


def format_row(score: Score) -> list[str]:
    """Return the cells under COLUMNS."""
    speedup = f"{score.speedup:.2f}x"
    if len(score.speedups) > 1:
        speedup += f" ({min(score.speedups):.1f}-{max(score.speedups):.1f})"
    return [
        score.name,
        f"{score.held_loss:.4g}",
        f"{score.worst_class_loss:.4g}",
        _format_hours(score.time_to_target_seconds),
        speedup if any(score.speedups) else "-",
        f"{score.rejected_share:.0%}",
        f"{score.uploaded_bytes / 1e9:.3g} GB",
    ]


def list_unconverged_families(comparison: Comparison) -> list[str]:
    """Return the baseline families whose search ended at its trial limit."""
    tunings = [entry.tuning for ranking in comparison.rankings for entry in ranking.entries]
    return list(dict.fromkeys(item.family for item in tunings if item and not item.is_converged))


def summarize_comparison(comparison: Comparison) -> dict[str, Any]:
    """Return everything but the curves, for msgspec to encode."""
    horizons = {
        ranking.horizon.name: {
            "time_seconds": ranking.horizon.time_seconds,
            "targets": ranking.targets,
            "scores": ranking.scores,
            "baselines": [entry.tuning for entry in ranking.entries if entry.tuning],
        }
        for ranking in comparison.rankings
    }
    return {"scenario": comparison.scenario.name, "seeds": comparison.seeds, "horizons": horizons}


def write_report(path: Path, comparison: Comparison) -> None:
    environment = jinja2.Environment(
        loader=jinja2.PackageLoader(__package__, "."),
        autoescape=True,
        undefined=jinja2.StrictUndefined,
    )
    page = environment.get_template("report.html").render(
        comparison=comparison,
        columns=COLUMNS,
        format_hours=_format_hours,
        format_options=_format_options,
        format_row=format_row,
        format_title=format_title,
        render_ranking=render_ranking,
    )
    path.write_text(page, encoding="utf-8")


def _format_hours(seconds: float) -> str:
    return f"{seconds / 3600:.3g} h" if math.isfinite(seconds) else "not reached"


def _format_options(entry: Entry) -> str:
    options = entry.tuning.point if entry.tuning else entry.settings.policy.options
    return ", ".join(f"{name}={value}" for name, value in options.items()) or "defaults"
