"""Guarantees 33, 34 and 37: the loss of a failure domain, of a node's copies, and of a voter."""

import itertools

from tests.faults.checks.evidence import VOTER_LOSS_KIND, Evidence, Verdict, subtract_intervals
from tests.faults.checks.outcomes import require_single_outcome
from tests.faults.history import Event

DOMAIN_LOSS_KIND, FLAPPING_KIND = "lose_domain", "flap_link"
MAX_SERVICE_GAP_SECONDS = 3.0
# The default of repair.rebuild_after_seconds, and time to copy the history of one scenario.
REBUILD_DEADLINE_SECONDS = 30.0 + 15.0


def check_domain_losses(evidence: Evidence) -> Verdict:
    """33. Acknowledged payloads survive a domain's loss, and with three domains service goes on."""
    verdict, run = Verdict(), evidence.run
    acknowledgements = evidence.acknowledgements.items()
    for fault in evidence.find_faults(DOMAIN_LOSS_KIND):
        for (identity, digest), acknowledgement in acknowledgements:
            if acknowledgement.end < fault.end:
                require_single_outcome(evidence, verdict, digest, acknowledgement)
                rows = evidence.rows.get(identity, [])
                verdict.require(
                    all(row.reason != "payload_unavailable" for row in rows),
                    "an acknowledged payload was lost",
                    acknowledgement,
                )
        if len(set(run.failure_domains)) != 2:  # The bound also applies if none are declared.
            _require_service(evidence, verdict, fault)
    return verdict


def check_voter_losses(evidence: Evidence) -> Verdict:
    """37. Service goes on while voters are lost, replaced and readmitted."""
    verdict = Verdict()
    for fault in evidence.find_faults(VOTER_LOSS_KIND, FLAPPING_KIND):
        _require_service(evidence, verdict, fault)
    return verdict


def _require_service(evidence: Evidence, verdict: Verdict, fault: Event) -> None:
    """Each node without a fault of its own keeps acknowledging new updates.

    That holds from the fault's start to the end of the load, and so also through the return,
    except while the operator has paused the uploads.
    """
    pauses = [(event.start, event.end) for event in evidence.get_events("pause_uploads")]
    for index in range(evidence.run.node_count):
        times = [
            item.end for item in evidence.acknowledgements.values() if item.node_index == index
        ]
        own_faults = [
            (item.start, evidence.get_recovery_time(item, index))
            for item in evidence.faults
            if index in item.node_indexes
        ]
        interval = fault.start, evidence.run.load_end
        for first, last in subtract_intervals(interval, sorted(own_faults + pauses)):
            window = [first, *(time for time in times if first < time < last), last]
            start, end = max(itertools.pairwise(window), key=lambda pair: pair[1] - pair[0])
            verdict.require(
                end - start <= MAX_SERVICE_GAP_SECONDS,
                "a node without a fault acknowledged no upload between these times",
                index,
                start,
                end,
            )


def check_rebuilt_copies(evidence: Evidence) -> Verdict:
    """34. REBUILD_DEADLINE_SECONDS after a loss, the remaining nodes have three copies."""
    verdict, run = Verdict(), evidence.run
    domains = run.failure_domains or list(map(str, range(run.node_count)))
    for search in run.copy_searches:
        for limit, found, searched in (
            (3, search.found_indexes, search.searched_indexes),
            (
                2,
                {domains[index] for index in search.found_indexes},
                {domains[index] for index in search.searched_indexes},
            ),
        ):
            verdict.require(
                len(found) >= min(limit, len(searched)),
                "an acknowledged payload is on too few nodes, or in too few domains",
                search,
            )
    return verdict
