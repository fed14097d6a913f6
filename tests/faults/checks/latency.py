"""Guarantee 36: a slow node does not slow the others."""

import numpy as np

from tests.faults.checks.evidence import Evidence, Verdict

SLOW_NODE_KIND = "slow_node"
SLOW_NODE_REACTION_SECONDS = 10.0
# The time before the fault that gives the usual latency.
BASELINE_SECONDS = 20.0
_MAX_LATENCY_RATIO = 2.0
_MINIMUM_SAMPLE_COUNT = 100


def check_latency_beside_slow_node(evidence: Evidence) -> Verdict:
    """36. From SLOW_NODE_REACTION_SECONDS on, the others' p99 is within twice its usual value."""
    verdict = Verdict()
    for fault in (item for item in evidence.faults if item.kind.startswith(SLOW_NODE_KIND)):
        # These uploads include the ones that failed or timed out.
        usual, later = (
            [
                request.end - request.start
                for request, _ in evidence.uploads
                if request.is_retried
                and request.node_index not in fault.node_indexes
                and start <= request.start < end
            ]
            for start, end in (
                (fault.start - BASELINE_SECONDS, fault.start - 1),
                (fault.start + SLOW_NODE_REACTION_SECONDS, fault.end),
            )
        )
        has_samples = min(len(usual), len(later)) >= _MINIMUM_SAMPLE_COUNT
        verdict.require(has_samples, "too few uploads before or during the fault", fault)
        if has_samples:
            usual_seconds, seconds = (float(np.quantile(item, 0.99)) for item in (usual, later))
            verdict.require(
                seconds <= _MAX_LATENCY_RATIO * usual_seconds,
                "the other nodes' 99th percentile is over twice that before the fault",
                seconds,
                usual_seconds,
                fault,
            )
    return verdict
