"""Which pending updates the next version resolves.

A Selection is a copy, so the ledger state may advance while the publisher works on it.
"""

from collections.abc import Collection
from dataclasses import dataclass, replace

import numpy as np
from numpy.typing import NDArray

from fedpace.ledger.machine import get_rules
from fedpace.ledger.records import Decision, Extent, StoredWeights, VersionEntry
from fedpace.ledger.rows import Rows
from fedpace.ledger.settings import MAX_UPDATES_PER_VERSION, Settings
from fedpace.ledger.state import LedgerState
from fedpace.ledger.updates import Outcome, UpdateNumbers
from fedpace.ledger.validation.history import list_decisions, list_trial_results
from fedpace.model.schema import ModelSchema
from fedpace.policy.interface import TrialResult


@dataclass(frozen=True)
class Selection:
    schema: ModelSchema
    settings: Settings
    control_epoch: int
    parent: VersionEntry
    time_seconds: float
    numbers: UpdateNumbers
    rows: Rows
    outcomes: NDArray[np.uint8]
    segments: dict[int, Extent]
    format_version: int
    decisions: tuple[Decision, ...]  # Of the validation gate; no earlier version holds them.
    trials: tuple[TrialResult, ...]
    is_validated: bool
    is_gated: bool
    stale_count: int
    # None before format 3, and while a hook or the gate can change them during the step.
    # Under a gate with few validators: the parent's inference weights, if the policy checked them.
    served: StoredWeights | None
    sketched_numbers: UpdateNumbers  # Those that are applied get a sketch for the census.

    def get_applied_rows(self) -> Rows:
        return self.rows.compress(self.outcomes == Outcome.APPLIED)

    def find_sketched_indexes(self) -> NDArray[np.intp]:
        """Return the indexes into `get_applied_rows` of the updates that get a sketch."""
        applied_numbers = self.numbers[self.outcomes == Outcome.APPLIED]
        return np.flatnonzero(np.isin(applied_numbers, self.sketched_numbers))


def select_updates(
    state: LedgerState,
    time_seconds: float,
    numbers: UpdateNumbers | None = None,
    decision_count: int | None = None,
) -> Selection:
    """Select `numbers`, by default the oldest pending updates, and reject those past the bound.

    The step sees `decision_count` of the gate's decisions that no version holds, by default all.
    """
    metadata, gate = state.metadata, state.metadata.validation
    first_decision, stop_decision = gate.logged_decision_count, gate.decision_count
    if decision_count is not None:
        stop_decision = first_decision + decision_count
    if numbers is None:
        numbers = state.updates.get_pending_numbers()[:MAX_UPDATES_PER_VERSION]
    rows = state.updates.copy_rows(numbers)
    is_stale = metadata.version - rows["base_version"] > metadata.settings.max_staleness
    is_protected = gate.is_gated or bool(metadata.settings.evaluation.hook)
    served = None if is_protected or metadata.format_version < 3 else metadata.inference
    if gate.is_check_starting:
        served = metadata.inference
    elif gate.has_few_validators and not metadata.settings.evaluation.hook:
        served = state.get_current_entry().inference  # The policy checks the gate's candidates.
    return Selection(
        schema=metadata.schema,
        settings=metadata.settings,
        control_epoch=metadata.control_epoch,
        parent=state.get_current_entry(),
        time_seconds=time_seconds,
        numbers=numbers,
        rows=rows,
        outcomes=np.where(is_stale, Outcome.TOO_STALE, Outcome.APPLIED).astype(np.uint8),
        segments=dict(metadata.segments),
        format_version=metadata.format_version,
        decisions=tuple(list_decisions(gate, first_decision, stop_decision)),
        trials=list_trial_results(gate, stop_decision),
        is_validated=gate.is_validated and not gate.has_few_validators,
        is_gated=gate.is_gated and not gate.has_few_validators,
        stale_count=gate.stale_count,
        served=served,
        sketched_numbers=get_rules(metadata).select_sketched_numbers(state, numbers, rows),
    )


def exclude_segments(
    selection: Selection, sequences: Collection[int], lost_sequences: Collection[int]
) -> Selection:
    """Leave the updates of unreadable segments pending; reject lost ones at their deadline."""
    rows, outcomes = selection.rows, selection.outcomes.copy()
    is_unreadable = np.isin(rows["segment"], list(sequences)) & (outcomes == Outcome.APPLIED)
    age_seconds = selection.time_seconds - rows["arrival_time_seconds"]
    outcomes[is_unreadable] = Outcome.PAYLOAD_UNAVAILABLE
    is_overdue = age_seconds >= selection.settings.payload_deadline_seconds
    is_kept = ~is_unreadable | (is_overdue & np.isin(rows["segment"], list(lost_sequences)))
    return replace(
        selection,
        numbers=selection.numbers[is_kept],
        rows=rows[is_kept],
        outcomes=outcomes[is_kept],
    )
