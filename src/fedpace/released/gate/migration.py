"""Hands the state of format 3's gate to that of format 4, at the record that raises the format."""

from fedpace.ledger.state import Metadata
from fedpace.released.gate import expiry
from fedpace.released.gate.machine import cancel_trial
from fedpace.released.gate.state import Gate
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
