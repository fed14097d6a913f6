"""Formats the rows of `comparison.compare_cases` as text."""

from benchmarks.policy.suite.comparison import Report

_HEADINGS = {
    "speedup": "speed-up",
    "worst_speedup": "worst",
    "early_speedup": "4 h",
    "final_speedup": "12 h",
    "speedup_to_90_percent": "to 90%",
    "speedup_to_98_percent": "to 98%",
    "missed_count": "missed",
    "peak_loss_ratio": "peak",
    "final_loss_ratio": "final",
    "worst_class_loss_ratio": "class",
    "random_start_loss_ratio": "random",
    "improvement_share": "learned",
}
_LEGEND = """\
speed-up: fleet time to the best tuned baseline's 4 h and 12 h loss. to 90%, to 98%: to that share
of its improvement. peak: served loss over the start's. final, class: last loss and worst class loss
over the baseline's. random: last loss over a random start's. learned: share of the baseline's
improvement. A row has the geometric mean of its cases' speed-ups, and the worst of their losses."""


def format_tables(rows: Report) -> str:
    """Return a table of cases for each row, then the table of the rows."""
    tables = [_format_table(name, row["cases"]) for name, row in rows.items()]
    return "\n\n".join([*tables, _format_table("start/devices report", rows), _LEGEND])


def _format_table(title: str, rows: Report) -> str:
    keys = [key for key in _HEADINGS if any(key in row for row in rows.values())]
    lines = [f"{title:22}" + "".join(f"{_HEADINGS[key]:>9}" for key in keys)]
    for name, row in rows.items():
        cells = (
            format(row[key], ".4g" if "ratio" in key else ".3g") if key in row else ""
            for key in keys
        )
        lines.append(f"{name:22}" + "".join(f"{cell:>9}" for cell in cells))
    return "\n".join(lines)
