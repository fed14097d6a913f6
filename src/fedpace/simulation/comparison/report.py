"""A comparison as table cells, as a JSON summary and as one self-contained HTML page."""

import math
from pathlib import Path
from statistics import median
from typing import Any

import jinja2

from fedpace.simulation.comparison.plots import render_ranking
from fedpace.simulation.comparison.run import Comparison, Entry, Ranking, Score

# The definition of each column, by its name.
COLUMNS = {
    "Policy": "The scenario's own policy, untuned, then each baseline, tuned for this target.",
    "Held loss": "The highest held-out loss of the served weights while the target must be held.",
    "Worst class": "The worst data class's loss at the start of that time, so it can be lower.",
    "Time to target": "Fleet time until the loss reaches the target and stays at or below it.",
    "Speed-up": "The fastest published baseline's time divided by the policy's on each seed, with "
    "the range over seeds. Below 1 the policy is slower; a seed that misses the target counts as "
    "0.",
    "Rejected": "The share of uploads that were not applied, up to the start of the hold.",
    "Uploads": "The bytes that the whole fleet uploaded, up to the same time.",
}


def describe_seeds(comparison: Comparison) -> str:
    """Return one sentence on how the figures summarize the seeds."""
    seeds = ", ".join(map(str, comparison.seeds))
    if len(comparison.seeds) == 1:
        return f"Figures are from seed {seeds}."
    text = f"Figures are medians over seeds {seeds}, with the range in parentheses"
    if len(comparison.seeds) % 2:
        return f"{text}."
    middle = "the two" if len(comparison.seeds) == 2 else "the two middle values"
    return f"{text}; time to target and speed-up are the worse of {middle}."


def describe_result(comparison: Comparison) -> str:
    """Return how the scenario's own policy did at the final target."""
    ranking = comparison.rankings[-1]
    own, target = ranking.scores[0], f"the final target loss of {median(ranking.targets):.4g}"
    names = dict.fromkeys(ranking.baseline_names)
    suffix = ", depending on the seed" if len(names) > 1 else ""
    baseline = f"the best published baseline ({' or '.join(names)}{suffix})"
    if not math.isfinite(own.time_to_target_seconds):
        return (
            f"{own.name} did not reach {target} on {own.speedups.count(0)} of {len(own.speedups)} "
            f"seeds: it held {own.held_loss:.4g}, and {baseline} set the target."
        )
    speed = f"{own.speedup:.2f} times as fast as"
    if own.speedup < 1:
        speed = f"which took {1 / own.speedup:.2f} times as long as"
    text = (
        f"{own.name} reached {target} in {_format_hours(own.time_to_target_seconds)}, "
        f"{speed} {baseline}. Its speed-up is {_format_speedup(own)}"
    )
    if len(own.speedups) == 1:
        return f"{text}."
    return f"{text}, from each seed's own times, so it can differ from the ratio of the medians."


def _format_speedup(score: Score) -> str:
    bounds = f" ({min(score.speedups):.2f}-{max(score.speedups):.2f})"
    return f"{score.speedup:.2f}x{bounds if len(score.speedups) > 1 else ''}"


def describe_stopped_searches(comparison: Comparison, max_trial_count: int) -> str | None:
    """Return a warning if the search for a baseline family ended at its trial limit."""
    tunings = [entry.tuning for ranking in comparison.rankings for entry in ranking.entries]
    names = dict.fromkeys(item.family for item in tunings if item and not item.is_converged)
    if not names:
        return None
    return (
        f"the search for {', '.join(names)} stopped at --trials {max_trial_count} or its share "
        "of that, so speed-ups over them may be too high; a rerun with more reuses the cached "
        "trials"
    )


def is_fastest(score: Score, ranking: Ranking) -> bool:
    seconds = min(item.time_to_target_seconds for item in ranking.scores)
    return math.isfinite(seconds) and score.time_to_target_seconds == seconds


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
    return [
        score.name,
        f"{score.held_loss:.4g}",
        f"{score.worst_class_loss:.4g}",
        _format_hours(score.time_to_target_seconds),
        _format_speedup(score) if any(score.speedups) else "-",
        f"{score.rejected_share:.0%}",
        f"{score.uploaded_bytes / 1e9:.3g} GB",
    ]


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


def write_report(path: Path, comparison: Comparison, *, command: str, warning: str | None) -> None:
    environment = jinja2.Environment(
        loader=jinja2.PackageLoader(__package__, "."),
        autoescape=True,
        undefined=jinja2.StrictUndefined,
    )
    page = environment.get_template("report.html").render(
        comparison=comparison,
        command=command,
        warning=warning,
        result=describe_result(comparison),
        describe_seeds=describe_seeds,
        is_fastest=is_fastest,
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
