"""Converts the state of an earlier format's gate, at the record that raises the format."""

from fedpace.ledger.records import DecisionReason, Evidence
from fedpace.ledger.state import Metadata
from fedpace.released.gate import expiry
from fedpace.released.gate.machine import cancel_trial
from fedpace.released.gate.state import Gate
from fedpace.serving.history import REASONS_WITHOUT_RESULT
from fedpace.serving.state import GateBase, GroupHistory, ServingGate


def migrate_gate(metadata: Metadata) -> None:
    """The open trial is cancelled, and its newest candidate gets a trial under the new rules."""
    old, now_seconds = metadata.validation, metadata.time_seconds
    candidates = old.list_candidates()
    groups = {
        name: GroupHistory(
            item.time_seconds, [*item.changes], item.accepted_change, item.accepted_variance
        )
        for name, item in old.trends.items()
    }
    cancel_trial(metadata)
    gate = ServingGate(**{name: getattr(old, name) for name in GateBase.__struct_fields__})
    gate.candidate, gate.summaries, gate.groups = (
        next(reversed(candidates), None),
        old.list_summaries(),
        groups,
    )
    if old.is_active:
        gate.silence_seconds = old.get_silence_seconds(now_seconds)
    gate.has_reports, gate.budget_time_seconds = old.has_reports, old.budget_time_seconds
    gate.has_found_harm = expiry.has_found_harm(old, metadata.inference_version)
    gate.served_time_seconds = now_seconds
    metadata.serving, metadata.validation = gate, Gate()


def derive_validators_refusal(metadata: Metadata) -> None:
    """Before format 5, only the decisions show that a validation has refused a candidate."""
    gate = metadata.serving
    results = [item for item in gate.decisions if item.reason not in REASONS_WITHOUT_RESULT]
    validations = [item for item in results if item.evidence == Evidence.VALIDATION]
    # Unless probes have had a result since, `has_found_harm` is that of the last validation.
    has_refused = gate.has_found_harm and results[-1:] == validations[-1:]
    for item in validations[-1:]:
        is_harm = item.reason in (DecisionReason.WORSE, DecisionReason.GROUP_WORSE)
        has_refused |= is_harm and item.served_version == metadata.inference_version
    gate.have_validators_refused = has_refused and gate.has_reports
