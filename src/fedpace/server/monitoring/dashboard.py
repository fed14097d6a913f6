"""The read-only dashboard: one HTML page with inline SVG, no script and no external asset."""

from collections.abc import Sequence
from functools import cache
from typing import NamedTuple

import jinja2
import numpy as np

from fedpace.ledger.records import LOSS_NAME, EvaluationRecord
from fedpace.ledger.rows import Rows
from fedpace.protocol.admin_messages import DELAY_BUCKETS, ClusterStatus
from fedpace.server.activity import Activity

CONTENT_SECURITY_POLICY = "default-src 'none'; style-src 'unsafe-inline'"


class _Chart(NamedTuple):
    """Coordinates run from 0 to 100, with y pointing down."""

    title: str
    points: list[tuple[float, float]]
    held_back_points: list[tuple[float, float]]
    version_range: tuple[int, int]
    loss_range: tuple[float, float]
    is_logarithmic: bool


class _SpeedRow(NamedTuple):
    label: str
    applied_count: int
    update_share: float
    weight_share: float
    rejected_count: int
    refused_count: int


def render_dashboard(
    status: ClusterStatus, activity: Activity, evaluations: Sequence[EvaluationRecord]
) -> str:
    updates = activity.get_recent_updates()
    scored = [item for item in evaluations if LOSS_NAME in item.scores]
    if scored:
        series = [(item.version, item.scores[LOSS_NAME], item.is_accepted) for item in scored]
        chart = _build_chart("Held-out loss", series)
    else:
        series = [(version, loss, True) for version, loss in activity.reported_losses]
        chart = _build_chart("Mean training loss that devices report", series)
    return _load_template().render(
        status=status,
        chart=chart,
        staleness_counts=_count_staleness(updates),
        speed_rows=_build_speed_rows(status, updates),
        recent_count=len(updates),
    )


@cache
def _load_template() -> jinja2.Template:
    environment = jinja2.Environment(
        loader=jinja2.PackageLoader(__package__, "."),
        autoescape=True,
        undefined=jinja2.StrictUndefined,
    )
    environment.filters["count"] = "{:,}".format
    return environment.get_template("dashboard.html")


def _build_chart(title: str, series: Sequence[tuple[int, float, bool]]) -> _Chart | None:
    if not series:
        return None
    versions, losses, is_accepted = map(np.array, zip(*series, strict=True))
    is_logarithmic = bool(losses.min() > 0)
    heights = np.log(losses) if is_logarithmic else losses
    horizontal = 100 * (versions - versions.min()) / (np.ptp(versions) or 1)
    vertical = 100 * (heights.max() - heights) / (np.ptp(heights) or 1)
    points = np.column_stack([horizontal, vertical]).round(2)
    return _Chart(
        title,
        points.tolist(),
        points[~is_accepted].tolist(),
        (int(versions.min()), int(versions.max())),
        (float(losses.min()), float(losses.max())),
        is_logarithmic,
    )


def _count_staleness(updates: Rows) -> dict[str, int]:
    """Return the applied updates per power-of-two range of staleness."""
    counts = np.bincount(np.frexp(updates["staleness"][updates["is_applied"]])[1]).tolist()
    return {
        str(index) if index < 2 else f"{2 ** (index - 1)} to {2**index - 1}": count
        for index, count in enumerate(counts)
    }


def _build_speed_rows(status: ClusterStatus, updates: Rows) -> list[_SpeedRow]:
    applied, rows = updates[updates["is_applied"]], []
    for index, label in enumerate(DELAY_BUCKETS):
        weights = applied["weight"][applied["delay_bucket"] == index]
        row = _SpeedRow(
            label,
            applied_count=len(weights),
            update_share=len(weights) / (len(applied) or 1),
            weight_share=float(weights.sum() / (applied["weight"].sum() or 1)),
            rejected_count=int(np.sum(updates["delay_bucket"] == index)) - len(weights),
            refused_count=sum(
                node.delay_refusal_counts[index] for node in status.nodes.values() if node
            ),
        )
        if row.applied_count or row.rejected_count or row.refused_count:
            rows.append(row)
    return rows
