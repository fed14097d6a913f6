"""Guarantees 14 to 17: partitions, recovery, continued publication and flat memory."""

import bisect
import itertools
import statistics

from tests.faults.checks.evidence import Evidence, Verdict, subtract_intervals
from tests.faults.checks.outcomes import require_single_outcome

RECOVERY_DEADLINE_SECONDS = 60.0
MAX_MEMORY_GROWTH = 0.10
_FINAL_STATUSES = (200, 409, 410)


def check_partition_acknowledgements(evidence: Evidence) -> Verdict:
    """14. Every acknowledgement given during a partition survives the healing."""
    verdict = Verdict()
    acknowledgements = list(evidence.acknowledgements.items())
    times = [request.end for _, request in acknowledgements]
    for fault in evidence.faults:
        if "partition" in fault.kind:
            first, last = bisect.bisect(times, fault.start), bisect.bisect(times, fault.end)
            for (_, digest), acknowledgement in acknowledgements[first:last]:
                require_single_outcome(evidence, verdict, digest, acknowledgement)
    return verdict


def check_final_responses(evidence: Evidence) -> Verdict:
    """15. After healing, every retrying device gets a final response."""
    verdict = Verdict()
    answered = {
        update for request, update in evidence.uploads if request.http_status in _FINAL_STATUSES
    }
    last_attempts = {update: request for request, update in evidence.uploads if request.is_retried}
    for update, request in last_attempts.items():
        verdict.require(update in answered, "a retrying device got no final response", request)
    return verdict


def check_continued_publication(evidence: Evidence) -> Verdict:
    """16. Publication continues with one node down, and every node recovers by itself."""
    verdict, run = Verdict(), evidence.run
    pauses = [(event.start, event.end) for event in evidence.get_events("pause_uploads")]
    excluded = sorted(evidence.outages + pauses)
    times = [time for time in evidence.publication_times if run.load_start < time < run.load_end]
    for interval in itertools.pairwise([run.load_start, *times, run.load_end]):
        for start, end in subtract_intervals(interval, excluded):
            verdict.require(
                end - start <= run.resolution_deadline_seconds,
                "no version was published between these times, although there was a quorum",
                start,
                end,
            )
    fault_intervals = sorted((fault.start, fault.end) for fault in evidence.faults)
    for fault in evidence.faults:
        for node_index in fault.node_indexes:
            recovery = fault.end, evidence.get_recovery_time(fault, node_index)
            parts = subtract_intervals(recovery, fault_intervals)
            verdict.require(
                sum(end - start for start, end in parts) <= RECOVERY_DEADLINE_SECONDS,
                "a node did not serve again within RECOVERY_DEADLINE_SECONDS",
                node_index,
                fault,
            )
    return verdict


def compute_memory_growth(evidence: Evidence) -> dict[int, float]:
    """Return each node's relative growth from the second fifth of the versions to the last."""
    last_version = max((sample.version for sample in evidence.run.samples), default=0)
    growth = {}
    for node_index in range(evidence.run.node_count):
        samples = [sample for sample in evidence.run.samples if sample.node_index == node_index]
        early = [s.resident_bytes for s in samples if 1 <= 5 * s.version / (last_version or 1) < 2]
        late = [s.resident_bytes for s in samples if 5 * s.version / (last_version or 1) >= 4]
        if early and late:
            growth[node_index] = statistics.median(late) / statistics.median(early) - 1
    return growth


def check_flat_memory(evidence: Evidence) -> Verdict:
    """17. Resident memory stays flat as versions and updates accumulate."""
    verdict, growth = Verdict(), compute_memory_growth(evidence)
    for node_index in range(evidence.run.node_count):
        verdict.require(
            node_index in growth and growth[node_index] < MAX_MEMORY_GROWTH,
            "a node's resident memory was not sampled, or grew by MAX_MEMORY_GROWTH or more",
            node_index,
            growth.get(node_index),
        )
    return verdict
