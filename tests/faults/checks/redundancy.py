"""Guarantees 33 and 34: the loss of a failure domain, and the rebuild of a lost node's copies."""

import itertools

from tests.faults.checks.evidence import Evidence, Verdict
from tests.faults.checks.outcomes import require_single_outcome

DOMAIN_LOSS_KIND = "lose_domain"
# The default of repair.rebuild_after_seconds, and time to copy the history of one scenario.
REBUILD_DEADLINE_SECONDS = 30.0 + 15.0


def check_domain_losses(evidence: Evidence) -> Verdict:
    """33. Acknowledged payloads survive a domain's loss, and with three domains service goes on."""
    verdict, run = Verdict(), evidence.run
    acknowledgements = evidence.acknowledgements.items()
    for fault in evidence.get_events(DOMAIN_LOSS_KIND):
        for (identity, digest), acknowledgement in acknowledgements:
            if acknowledgement.end < fault.end:
                require_single_outcome(evidence, verdict, digest, acknowledgement)
                rows = evidence.rows.get(identity, [])
                verdict.require(
                    all(row.reason != "payload_unavailable" for row in rows),
                    "an acknowledged payload was lost",
                    acknowledgement,
                )
        if len(set(run.failure_domains)) >= 3:
            times = [item.end for _, item in acknowledgements if fault.start < item.end < fault.end]
            for start, end in itertools.pairwise([fault.start, *times, fault.end]):
                verdict.require(
                    end - start <= run.resolution_deadline_seconds,
                    "no upload was acknowledged between these times, although two domains remained",
                    start,
                    end,
                )
    return verdict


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
