"""One check per guarantee. A check without evidence fails."""

from collections.abc import Callable

from tests.faults.checks import (
    audit,
    availability,
    channels,
    commands,
    detection,
    evaluation,
    jobs,
    latency,
    outcomes,
    redundancy,
    retention,
    scheduling,
    signatures,
    staleness,
    validation,
    versions,
    weights,
)
from tests.faults.checks.evidence import Evidence, Verdict

CHECKS: dict[int, Callable[[Evidence], Verdict]] = {
    1: outcomes.check_acknowledged_updates,
    2: outcomes.check_unacknowledged_updates,
    3: outcomes.check_retries,
    4: outcomes.check_conflicts,
    5: outcomes.check_resolution_deadline,
    6: versions.check_version_order,
    7: versions.check_replay,
    8: versions.check_provenance,
    9: weights.check_weights,
    10: versions.check_monotonic_reads,
    11: staleness.check_staleness_bound,
    12: staleness.check_reasons,
    13: staleness.check_malformed_updates,
    14: availability.check_partition_acknowledgements,
    15: availability.check_final_responses,
    16: availability.check_continued_publication,
    17: availability.check_flat_memory,
    18: commands.check_control_commands,
    19: commands.check_revocations,
    20: outcomes.check_resumed_uploads,
    21: retention.check_archived_versions,
    22: retention.check_pruned_history,
    23: commands.check_retired_keys,
    24: evaluation.check_evaluations,
    25: retention.check_imports,
    26: availability.check_library_calls,
    27: retention.check_archive_outages,
    28: validation.check_validation_gate,
    29: scheduling.check_optional_fields,
    30: scheduling.check_compact_weights,
    31: scheduling.check_data_cap,
    32: retention.check_erasure,
    33: redundancy.check_domain_losses,
    34: redundancy.check_rebuilt_copies,
    35: commands.check_pins,
    36: latency.check_latency_beside_slow_node,
    37: redundancy.check_voter_losses,
    38: channels.check_channels,
    39: jobs.check_job_control,
    40: jobs.check_minimum_device_count,
    41: audit.check_audit,
    42: signatures.check_signatures,
    43: detection.check_thresholds,
    44: detection.check_metric_sums,
    45: validation.check_probe_gate,
}


def check_guarantees(evidence: Evidence) -> dict[int, Verdict]:
    verdicts = {number: CHECKS[number](evidence) for number in evidence.run.guarantees}
    for verdict in verdicts.values():
        if not verdict.evidence_count:
            verdict.violations.append("the history has no evidence for this guarantee")
    return verdicts
