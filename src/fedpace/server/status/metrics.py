"""This node's Prometheus metrics. Labels hold fixed names and cohorts, never a device's name."""

from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass
from typing import get_args

import psutil
from prometheus_client import generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric

from fedpace.ledger.records import DecisionReason
from fedpace.ledger.timeline.state import Timeline
from fedpace.ledger.timeline.updates import MAX_SUSPECT_COUNT
from fedpace.ledger.updates import Outcome
from fedpace.monitoring.detection import summarize_detection
from fedpace.monitoring.history import get_timeline
from fedpace.monitoring.rollout import summarize_rollout
from fedpace.monitoring.wall_times import compute_version_age
from fedpace.protocol.admin_messages import NodeStatus, Problem, StalenessSummary
from fedpace.protocol.quality_status import QualityStatus, Trend
from fedpace.protocol.reasons import Reason
from fedpace.runtime.cores import read_cpu_wait_seconds
from fedpace.server.redundancy.status import build_redundancy_metrics
from fedpace.server.services import Services
from fedpace.server.status.detection import build_detection_metrics
from fedpace.server.status.rollout import build_rollout_metrics
from fedpace.server.status.scheduling import build_scheduling_metrics, summarize_scheduling

_PREFIX = "fedpace_"


@dataclass(frozen=True)
class _Collector:
    metrics: list[Metric]

    def collect(self) -> Iterable[Metric]:
        return self.metrics


def render_metrics(
    services: Services,
    node: NodeStatus,
    problems: list[Problem],
    staleness: StalenessSummary | None,
    quality: QualityStatus,
) -> bytes:
    metrics = [
        *_build_gauges(services, node),
        *_build_labelled_metrics(services, problems, staleness),
        *_build_quality_metrics(get_timeline(services.replica.state), quality),
        *build_redundancy_metrics(services.replica.state.metadata, node.storage.copy_counts),
        *build_detection_metrics(summarize_detection(services.replica.state.metadata)),
        *build_rollout_metrics(
            summarize_rollout(services.replica.state, services.replica.clock.get_time())
        ),
        *build_scheduling_metrics(summarize_scheduling(services)),
        CounterMetricFamily(
            _PREFIX + "backpressure_seconds",
            "Time for which this node slowed requests, for an overdue version or overload.",
            value=services.backpressure.total_seconds,
        ),
        CounterMetricFamily(
            _PREFIX + "worker_restarts",
            "Worker processes that died or stopped answering, and were replaced.",
            value=services.activity.worker_restart_count,
        ),
        CounterMetricFamily(
            _PREFIX + "cpu_wait_seconds",
            "Time for which the ledger process's event loop was runnable, but had no core.",
            value=read_cpu_wait_seconds(),
        ),
        *services.activity.commit_seconds.collect(),
    ]
    return generate_latest(_Collector(metrics))


def _build_gauges(services: Services, node: NodeStatus) -> Iterator[Metric]:
    state, now, storage = services.replica.state, services.replica.clock.get_time(), node.storage
    age_seconds = compute_version_age(state, now)
    gauges = [
        ("has_quorum", "1 if the ledger answers this node.", node.has_quorum),
        ("is_publisher", "1 on the node that publishes.", services.leadership.is_publisher()),
        ("version", "The current version.", state.version),
        ("inference_version", "The version offered for inference.", state.inference_version),
        ("is_pinned", "1 while an operator holds the served version.", state.pin is not None),
        (
            "publication_overdue_seconds",
            "Time since the next version became due.",
            state.compute_overdue_seconds(now),
        ),
        ("pending_updates", "Acknowledged, unresolved updates.", state.updates.pending_count),
        ("buffer_size", "Updates that make a version due.", state.get_pace().buffer_size),
        ("devices", "Devices with an accepted update.", len(state.devices)),
        ("disk_free_bytes", "Free space for this node's files.", storage.free_bytes),
        ("disk_days_until_full", "Forecast; absent without growth.", storage.days_until_full),
        ("missing_extents", "Copies that this node has yet to repair.", storage.missing_count),
        ("lost_extents", "Extents with no intact copy.", storage.lost_count),
        ("unarchived_seals", "Seals not yet in the archive.", storage.unarchived_seal_count),
        ("spool_bytes", "Partial uploads on disk.", node.spool_bytes),
        (
            "voters",
            "On a voter: 3, or 2 until one is replaced.",
            node.roster and len(node.roster[1]),
        ),
        ("etcd_database_bytes", "Size of this voter's etcd database.", node.etcd_database_bytes),
        ("resident_memory_bytes", "Of the ledger process.", psutil.Process().memory_info().rss),
    ]
    for name, description, value in gauges:
        if value is not None:
            yield GaugeMetricFamily(_PREFIX + name, description, value=value)
    # An alert takes the minimum over the nodes of each model.
    name, description = _PREFIX + "version_age_seconds", "Time since the current version."
    yield _fill_metric(
        GaugeMetricFamily(name, description, labels=["model"]), {(state.model_name,): age_seconds}
    )


def _build_labelled_metrics(
    services: Services, problems: list[Problem], staleness: StalenessSummary | None
) -> Iterator[Metric]:
    state, activity = services.replica.state, services.activity
    outcomes = [outcome.name.lower() for outcome in Outcome if outcome is not Outcome.PENDING]
    yield _fill_metric(
        CounterMetricFamily(_PREFIX + "updates", "Resolved, cluster-wide.", labels=["outcome"]),
        {(name,): state.outcome_counts.get(name, 0) for name in outcomes},
    )
    yield _fill_metric(
        CounterMetricFamily(_PREFIX + "refusals", "Refused by this node.", labels=["reason"]),
        {(reason.value,): activity.refusal_counts[reason] for reason in Reason},
    )
    yield _fill_metric(
        CounterMetricFamily(_PREFIX + "responses", "By this node.", labels=["route", "status"]),
        {
            (route, str(status)): count
            for (route, status), count in activity.response_counts.items()
        },
    )
    yield _fill_metric(
        GaugeMetricFamily(_PREFIX + "problem", "1 while a runbook applies.", labels=["code"]),
        {(problem.code,): 1 for problem in problems},
    )
    yield _fill_metric(
        GaugeMetricFamily(_PREFIX + "inference_score", "Of the offered version.", labels=["name"]),
        {(name,): score for name, score in state.inference_scores.items()},
    )
    lifetimes = services.certificates.get_remaining_seconds() if services.certificates else {}
    yield _fill_metric(
        GaugeMetricFamily(
            _PREFIX + "certificate_remaining_seconds", "Until expiry.", labels=["certificate"]
        ),
        {(name,): seconds for name, seconds in lifetimes.items()},
    )
    if staleness is not None:
        yield _fill_metric(
            GaugeMetricFamily(_PREFIX + "staleness", "Of recent updates.", labels=["percentile"]),
            {
                ("50",): staleness.median,
                ("99",): staleness.percentile_99,
                ("100",): staleness.maximum,
            },
        )


def _build_quality_metrics(timeline: Timeline, quality: QualityStatus) -> Iterator[Metric]:
    yield _fill_metric(
        GaugeMetricFamily(_PREFIX + "served_loss", "Of the served model.", labels=["source"]),
        {(quality.served.source,): quality.served.loss} if quality.served else {},
    )
    yield _fill_metric(
        GaugeMetricFamily(
            _PREFIX + "group_loss", "By speed class or cohort.", labels=["source", "group"]
        ),
        {(item.source, name): item.loss for name, item in quality.groups.items()},
    )
    yield _fill_metric(
        GaugeMetricFamily(_PREFIX + "loss_trend", "1 for the current trend.", labels=["trend"]),
        {(trend,): trend == quality.trend for trend in get_args(Trend)},
    )
    yield _fill_metric(
        CounterMetricFamily(_PREFIX + "gate_decisions", "Cluster-wide.", labels=["reason"]),
        {(item.value,): timeline.decision_counts.get(item.value, 0) for item in DecisionReason},
    )
    yield _fill_metric(
        GaugeMetricFamily(
            _PREFIX + "gate_hold", "1 for why newer weights wait.", labels=["cause", "group"]
        ),
        {(quality.hold.cause, quality.hold.group or ""): 1} if quality.hold else {},
    )
    yield CounterMetricFamily(
        _PREFIX + "abnormal_updates",
        "Applied updates with an abnormal norm, cluster-wide.",
        value=sum(period.abnormal_count for period in timeline.periods),
    )
    yield GaugeMetricFamily(
        _PREFIX + "abnormal_devices",
        f"Active devices whose last update was abnormal; at most {MAX_SUSPECT_COUNT}.",
        value=len(quality.abnormal_devices),
    )


def _fill_metric(
    metric: CounterMetricFamily | GaugeMetricFamily, values: Mapping[tuple[str, ...], float]
) -> Metric:
    for labels, value in values.items():
        metric.add_metric(labels, value)
    return metric
