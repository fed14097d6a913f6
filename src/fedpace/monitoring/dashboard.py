"""The read-only dashboard: one HTML page with inline SVG and script, and no external asset."""

import base64
import hashlib
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from functools import cache
from importlib.resources import files
from typing import Any
from urllib.parse import urlencode

import jinja2

from fedpace.ledger.records import Member
from fedpace.ledger.state import LedgerState
from fedpace.ledger.timeline.periods import merge_periods
from fedpace.ledger.timeline.state import Period
from fedpace.monitoring import detection_tables, tables
from fedpace.monitoring.chart import build_chart
from fedpace.monitoring.history import get_timeline
from fedpace.monitoring.rollout_tables import build_label_rows, describe_rollout
from fedpace.monitoring.wall_times import convert_to_wall_times
from fedpace.protocol.admin_messages import (
    DELAY_BUCKETS,
    ClusterStatus,
    DeviceReport,
    VersionReport,
)

RANGE_SECONDS = {"hour": 3600.0, "day": 86_400.0, "week": 604_800.0, "all": float("inf")}
ROW_COUNT = 10
_MAX_LINK_COUNT = 8


@dataclass
class Query:
    """What the page's address asks for, and the answers to its lookups."""

    parameters: dict[str, str]
    errors: list[str]
    device: DeviceReport | None = None
    version: VersionReport | None = None

    def build_link(self, **changes: object) -> str:
        return "?" + urlencode(self.parameters | changes)


@cache
def get_content_security_policy() -> str:
    digest = base64.b64encode(hashlib.sha256(_load_script().encode()).digest()).decode()
    return (
        f"default-src 'none'; style-src 'unsafe-inline'; script-src 'sha256-{digest}'; "
        "connect-src 'self'; form-action 'self'"
    )


def render_dashboard(
    status: ClusterStatus, state: LedgerState, query: Query, now_seconds: float, has_proxy: bool
) -> str:
    clock, range_name = state.metadata.clock, query.parameters.get("range", "all")
    timeline = convert_to_wall_times(clock, get_timeline(state))
    now_seconds = clock.convert_to_wall_time(now_seconds)
    start_seconds = now_seconds - RANGE_SECONDS[range_name]
    periods = [item for item in timeline.periods if item.end_seconds >= start_seconds]
    total = merge_periods(periods) if periods else None
    return _load_template().render(
        status=status,
        quality=status.quality,
        query=query,
        now_seconds=now_seconds,
        range_name=range_name,
        range_names=list(RANGE_SECONDS),
        chart=build_chart(periods, timeline.events),
        events=timeline.events[::-1],
        rollout_lines=describe_rollout(status),
        label_rows=build_label_rows(status.rollout),
        detection_tables=detection_tables,
        total=total,
        staleness_counts=_label_staleness(total.staleness_counts if total else {}),
        speed_rows=_build_speed_rows(total) if total else [],
        alternative_nodes=[
            name
            for name, node in status.nodes.items()
            if node and node.has_quorum and name != status.node and name in state.members
        ][:_MAX_LINK_COUNT],
        node_links={
            name: _build_node_link(member, has_proxy) for name, member in state.members.items()
        },
    )


@cache
def _load_script() -> str:
    return files(__package__).joinpath("dashboard.js").read_text(encoding="utf-8")


@cache
def _load_template() -> jinja2.Template:
    environment = jinja2.Environment(
        loader=jinja2.PackageLoader(__package__, "."),
        autoescape=True,
        undefined=jinja2.StrictUndefined,
    )
    environment.filters |= {"count": "{:,}".format, "time": tables.format_time, "rows": _build_rows}
    environment.globals |= {"tables": tables, "script": _load_script(), "row_count": ROW_COUNT}
    return environment.get_template("dashboard.html")


def _build_rows(
    items: Sequence[object], build_row: Callable[[Any], tables.Row]
) -> list[tables.Row]:
    return list(map(build_row, items))


def _build_node_link(member: Member, has_proxy: bool) -> str:
    """Every node has the scheme of this page, unless a proxy has added TLS to it."""
    host = f"[{member.host}]" if ":" in member.host else member.host
    return f"{'http:' if has_proxy else ''}//{host}:{member.port}/dashboard"


def _label_staleness(counts: Mapping[int, int]) -> dict[str, int]:
    return {
        str(index) if index < 2 else f"{2 ** (index - 1)} to {2**index - 1}": counts.get(index, 0)
        for index in range(max(counts, default=-1) + 1)
    }


def _build_speed_rows(total: Period) -> list[tables.Row]:
    labels, weight = list(DELAY_BUCKETS), sum(item.weight for item in total.speeds.values())
    return [
        {
            "delay": labels[bucket],
            "applied": f"{item.applied_count:,}",
            "of updates": f"{item.applied_count / (total.applied_count or 1):.1%}",
            "of weight": f"{item.weight / (weight or 1):.1%}",
            "rejected": f"{item.rejected_count:,}",
            "refused": f"{item.refused_count:,}",
        }
        for bucket, item in total.speeds.items()
    ]
