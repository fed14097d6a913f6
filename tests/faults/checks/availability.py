"""Guarantees 14 to 17 and 26: partitions, recovery, publication, memory and client retries."""

import bisect
import itertools
import statistics

from tests.faults.checks.evidence import Evidence, Verdict, measure_remainder
from tests.faults.checks.outcomes import require_single_outcome
from tests.faults.history import LIBRARY_NODE_INDEX

RECOVERY_DEADLINE_SECONDS = 60.0
# A database that grew with the history would triple between the two fifths that are compared.
MAX_GROWTH = {"resident_bytes": 0.10, "worker_resident_bytes": 0.10, "etcd_database_bytes": 0.50}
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
    last_downloads = {
        (request.device_id, request.version): request
        for request in evidence.downloads
        if request.is_retried
    }
    for request in last_downloads.values():
        is_final = request.http_status in _FINAL_STATUSES
        verdict.require(is_final, "a retried download got no final response", request)
    return verdict


def check_continued_publication(evidence: Evidence) -> Verdict:
    """16. Publication continues with one node down, and every node recovers by itself."""
    verdict, run = Verdict(), evidence.run
    excluded = evidence.list_outages_and_pauses()
    times = [time for time in evidence.publication_times if run.load_start < time < run.load_end]
    for interval in itertools.pairwise([run.load_start, *times, run.load_end]):
        seconds = measure_remainder(interval, excluded)
        verdict.require(
            seconds <= run.resolution_deadline_seconds,
            "no version was published between these times, for this many seconds with a quorum",
            interval,
            seconds,
        )
    fault_intervals = sorted((fault.start, fault.end) for fault in evidence.faults)
    for fault in evidence.faults:
        for node_index in fault.node_indexes:
            recovery = fault.end, evidence.get_recovery_time(fault, node_index)
            verdict.require(
                measure_remainder(recovery, fault_intervals) <= RECOVERY_DEADLINE_SECONDS,
                "a node did not serve again within RECOVERY_DEADLINE_SECONDS",
                node_index,
                fault,
            )
    return verdict


def summarize_samples(evidence: Evidence, node_index: int, field: str) -> list[int]:
    """Return the median of a node's samples in each fifth of the versions, or 0 without any."""
    samples = [sample for sample in evidence.run.samples if sample.node_index == node_index]
    version_count = 1 + max((sample.version for sample in samples), default=0)
    fifths: list[list[int]] = [[] for _ in range(5)]
    for sample in samples:
        fifths[5 * sample.version // version_count].append(getattr(sample, field))
    return [int(statistics.median(values or [0])) for values in fifths]


def check_flat_memory(evidence: Evidence) -> Verdict:
    """17. Memory and etcd's database stay flat. The first fifth of the versions is warm-up."""
    verdict = Verdict()
    for node_index in range(evidence.run.node_count):
        for field, max_growth in MAX_GROWTH.items():
            medians = summarize_samples(evidence, node_index, field)
            verdict.require(
                0 < medians[-1] < medians[1] * (1 + max_growth),
                f"a node's {field} was not sampled, or grew by {max_growth:.0%} or more",
                node_index,
                medians,
            )
    return verdict


def check_library_calls(evidence: Evidence) -> Verdict:
    """26. The Python client ends every call by its own retries, in time if there is a quorum.

    A call that overlaps an outage or a pause has no time limit, since its backoff has grown.
    """
    verdict, excluded = Verdict(), evidence.list_outages_and_pauses()
    calls = [request for request in evidence.requests if request.node_index == LIBRARY_NODE_INDEX]
    for call in calls:
        verdict.require(call.http_status in _FINAL_STATUSES, "a call got no final response", call)
        verdict.require(
            call.end - call.start <= evidence.run.resolution_deadline_seconds
            or any(start < call.end and call.start < end for start, end in excluded),
            "a call took longer than resolution_deadline_seconds, although there was a quorum",
            call,
        )
    verdict.require(
        any(call.update and call.retry_count and call.http_status == 200 for call in calls),
        "no upload was acknowledged after a retry",
    )
    return verdict
