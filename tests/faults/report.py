"""The result of checking one run: violations, counts, and recovery times at the clients."""

import bisect
import itertools
import statistics
from collections import Counter, defaultdict

import msgspec

from tests.faults.checks import check_guarantees
from tests.faults.checks.availability import summarize_samples
from tests.faults.checks.evidence import Evidence, measure_remainder
from tests.faults.history import Event

_EXAMPLE_COUNT = 3
# A stall can also begin when the node returns.
_WINDOW_AFTER_SECONDS = 10.0


class Stalls(msgspec.Struct):
    """For each fault of one kind, the longest time without progress."""

    acknowledgement_seconds: list[float] = []
    publication_seconds: list[float] = []
    # From the end of the fault until the node served a check-in.
    recovery_seconds: list[float] = []


class Report(msgspec.Struct, kw_only=True):
    name: str
    fault_count: int
    acknowledged_count: int
    violation_count: int
    version_count: int
    acknowledgements_per_second: float
    steal_fraction: float
    # The longest time with a quorum in which no device was asked for a new validation trial.
    trial_gap_seconds: float
    trial_count_after_lost_request: int
    # The first few violations of each guarantee, and the errors of the run.
    violations: list[str]
    evidence_counts: dict[int, int]
    event_counts: dict[str, int]
    response_counts: dict[str, int]
    stalls: dict[str, Stalls]
    # By field of ResourceSample: for each node, the median in each fifth of the versions.
    resources: dict[str, list[list[int]]]


def get_longest_gap(times: list[float], start: float, end: float) -> float:
    """Return the longest part of the interval from `start` to `end` that has none of `times`."""
    window = [start, *times[bisect.bisect(times, start) : bisect.bisect(times, end)], end]
    return max(later - earlier for earlier, later in itertools.pairwise(window))


def measure_stalls(evidence: Evidence) -> dict[str, Stalls]:
    """The acknowledgement stall is that of the slowest node without this or an open fault."""
    node_times = defaultdict(list)
    for request in evidence.acknowledgements.values():
        node_times[request.node_index].append(request.end)
    all_times = [request.end for request in evidence.acknowledgements.values()]
    publication_times = evidence.publication_times

    def measure_acknowledgement_stall(fault: Event, start: float, end: float) -> float:
        earlier_faults = (item for item in evidence.faults if item.start < start < item.end)
        indexes = {index for item in (fault, *earlier_faults) for index in item.node_indexes}
        healthy = [times for index, times in node_times.items() if index not in indexes]
        return max(get_longest_gap(times, start, end) for times in healthy or [all_times])

    stalls: dict[str, Stalls] = defaultdict(Stalls)
    for fault in evidence.faults:
        later_starts = [other.start for other in evidence.faults if other.start > fault.start]
        start = fault.start
        end = min(fault.end + _WINDOW_AFTER_SECONDS, evidence.run.load_end, *later_starts)
        recovery_time = max(
            evidence.get_recovery_time(fault, index) for index in fault.node_indexes
        )
        entry = stalls[fault.kind]
        entry.acknowledgement_seconds.append(
            round(measure_acknowledgement_stall(fault, start, end), 2)
        )
        entry.publication_seconds.append(round(get_longest_gap(publication_times, start, end), 2))
        entry.recovery_seconds.append(round(min(recovery_time - fault.end, 9999), 2))
    return dict(stalls)


def list_trial_start_times(evidence: Evidence) -> list[float]:
    """Return when each trial of the load's duration first reached a device, in order."""
    run, first_times = evidence.run, dict[int, float]()
    for request in evidence.requests:
        if (trial := request.response.validation_trial) is not None:
            first_times.setdefault(trial, request.end)
    return [time for time in first_times.values() if run.load_start < time < run.load_end]


def measure_trial_gap(evidence: Evidence) -> float:
    times = [evidence.run.load_start, *list_trial_start_times(evidence), evidence.run.load_end]
    excluded = evidence.list_outages_and_pauses()
    return round(max(measure_remainder(item, excluded) for item in itertools.pairwise(times)), 1)


def count_trials_after_lost_request(evidence: Evidence) -> int:
    """Count from the first failed check-in of a device with more logged than received requests."""
    counts = Counter(
        item.device_id for item in evidence.history.records if item.type == "validation_request"
    )
    counts -= Counter(
        item.device_id for item in evidence.requests if item.response.validation_trial is not None
    )
    loss_times = [
        item.end
        for item in evidence.requests
        if item.kind == "check_in" and item.http_status != 200 and item.device_id in counts
    ]
    if not loss_times:
        return 0
    return sum(time > loss_times[0] for time in list_trial_start_times(evidence))


def create_report(name: str, evidence: Evidence) -> Report:
    run, verdicts = evidence.run, check_guarantees(evidence)
    violations = [
        f"guarantee {number} ({len(verdict.violations)} violations): {violation}"
        for number, verdict in verdicts.items()
        for violation in verdict.violations[:_EXAMPLE_COUNT]
    ]
    responses = Counter(
        f"{request.kind} {request.http_status} {request.response.reason or request.response.status}"
        for request in evidence.requests
    )
    acknowledged_count = len(evidence.acknowledgements)
    return Report(
        name=name,
        fault_count=len(evidence.faults),
        acknowledged_count=acknowledged_count,
        violation_count=len(run.errors)
        + sum(len(verdict.violations) for verdict in verdicts.values()),
        version_count=len(evidence.versions),
        acknowledgements_per_second=round(
            acknowledged_count / (run.load_end - run.load_start or 1)
        ),
        steal_fraction=run.steal_fraction,
        trial_gap_seconds=measure_trial_gap(evidence),
        trial_count_after_lost_request=count_trials_after_lost_request(evidence),
        violations=run.errors[: 3 * _EXAMPLE_COUNT] + violations,
        evidence_counts={number: verdict.evidence_count for number, verdict in verdicts.items()},
        event_counts=Counter(event.kind for event in run.events),
        response_counts=dict(sorted(responses.items())),
        stalls=measure_stalls(evidence),
        resources={
            field: [summarize_samples(evidence, index, field) for index in range(run.node_count)]
            for field in (
                "resident_bytes",
                "worker_resident_bytes",
                "etcd_resident_bytes",
                "etcd_database_bytes",
            )
            if run.samples
        },
    )


def format_report(report: Report) -> str:
    lines = [
        f"{report.name}: {report.fault_count} faults, {report.acknowledged_count} acknowledged, "
        f"{report.version_count} versions, {report.violation_count} violations, "
        f"{report.steal_fraction:.0%} steal time"
    ]
    for kind, stalls in sorted(report.stalls.items()):
        columns = [
            f"{label.removesuffix('_seconds')} {statistics.median(values):.1f}/{max(values):.1f}"
            for label, values in msgspec.structs.asdict(stalls).items()
        ]
        lines.append(f"  {kind} x{report.event_counts[kind]}, median/max s: {', '.join(columns)}")
    for field, nodes in report.resources.items():
        megabytes = [[round(value / 1e6, 1) for value in medians] for medians in nodes]
        lines.append(f"  {field} in MB, by node and fifth of the versions: {megabytes}")
    return "\n".join(lines + [f"  VIOLATION {violation}" for violation in report.violations])
