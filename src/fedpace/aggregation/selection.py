"""Which pending updates the next version resolves.

A Selection is a copy, so the ledger state may advance while the publisher works on it.
"""

from collections.abc import Collection
from dataclasses import dataclass, replace
from typing import Self

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedpace.ledger.machine import get_rules
from fedpace.ledger.records import Decision, Extent, Probe, StoredWeights, VersionEntry
from fedpace.ledger.rounding_trial import RoundingLimit
from fedpace.ledger.rows import Rows
from fedpace.ledger.settings import MAX_UPDATES_PER_VERSION, Settings
from fedpace.ledger.state import LedgerState
from fedpace.ledger.step_numbers import get_step_number
from fedpace.ledger.updates import Outcome, UpdateNumbers
from fedpace.model.schema import ModelSchema
from fedpace.policy.interface import TrialResult
from fedpace.rollout.exclusion import find_excluded_updates
from fedpace.rollout.state import ServedChange
from fedpace.serving.history import list_decisions, list_trial_results
from fedpace.serving.step_inputs import ProbeTrial

_UNKNOWN_PROBE = Probe(trial=-1, arm=0)  # Its updates get the weight 0, and measure no trial.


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
    rounding_limit: RoundingLimit
    decisions: tuple[Decision, ...]  # Of the validation gate; no earlier version holds them.
    trials: tuple[TrialResult, ...]
    is_validated: bool
    is_gated: bool
    stale_count: int
    # None before format 3, and while a hook or the gate can change them during the step.
    # Under a gate with few validators: the parent's inference weights, if the policy checked them.
    served: StoredWeights | None
    served_change: ServedChange | None  # From format 5 on.
    copied_versions: tuple[int, ...]  # See `fedpace.ledger.step_numbers`.
    can_probe: bool
    probe_trial: ProbeTrial | None
    base_probes: dict[int, Probe]  # Those of the updates' base versions that are probes.
    sketched_numbers: UpdateNumbers  # Those that are applied get a sketch for the census.
    has_isolated_updates: bool = False  # As in `PublicationRecord`.

    def filter_updates(self, is_kept: NDArray[np.bool_], outcomes: NDArray[np.uint8]) -> Self:
        """Return the selection with new `outcomes`; updates without `is_kept` stay pending."""
        return replace(
            self, numbers=self.numbers[is_kept], rows=self.rows[is_kept], outcomes=outcomes[is_kept]
        )

    def list_trial_weights(self) -> list[StoredWeights]:
        """Return the served weights and the candidate of an open trial of probes."""
        return [self.probe_trial.served, self.probe_trial.candidate] if self.probe_trial else []

    def get_step_number(self, version: int) -> int:
        return get_step_number(self.copied_versions, version)

    def list_policy_trials(self) -> tuple[TrialResult, ...]:
        """Return `trials` with step numbers for versions."""
        return tuple(
            msgspec.structs.replace(
                item,
                candidate_version=self.get_step_number(item.candidate_version),
                baseline_version=self.get_step_number(item.baseline_version),
            )
            for item in self.trials
        )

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
    metadata, gate = state.metadata, state.metadata.gate
    first_decision, stop_decision = gate.logged_decision_count, gate.decision_count
    if decision_count is not None:
        stop_decision = first_decision + decision_count
    is_replay = numbers is not None
    if numbers is None:
        numbers = state.updates.get_pending_numbers()[:MAX_UPDATES_PER_VERSION]
    rows = state.updates.copy_rows(numbers)
    staleness = metadata.compute_staleness(rows["base_version"], metadata.version)
    is_stale = staleness > metadata.settings.max_staleness
    outcomes = np.where(is_stale, Outcome.TOO_STALE, Outcome.APPLIED).astype(np.uint8)
    if not is_replay:  # Labels can change during a step, so replay takes these from the record.
        outcomes[find_excluded_updates(state, rows) & ~is_stale] = Outcome.FORBIDDEN
    inputs, versions = get_rules(metadata).get_step_inputs(state), metadata.versions
    # Which older entries are in memory depends on when this node applied the last seal. After
    # `max_staleness` was raised, their pending updates are applied, and may come from probes.
    first_version = metadata.minimum_base_version
    old_probe = _UNKNOWN_PROBE if inputs.can_probe else None
    base_probes = {
        version: probe
        for version in np.unique(rows["base_version"]).tolist()
        if (probe := versions[version].probe if version >= first_version else old_probe)
    }
    base_probes |= dict.fromkeys(
        rows["base_version"][rows["base_version"] <= inputs.diverged_version].tolist(),
        _UNKNOWN_PROBE,
    )
    return Selection(
        schema=metadata.schema,
        settings=metadata.settings,
        control_epoch=metadata.control_epoch,
        parent=state.get_current_entry(),
        time_seconds=time_seconds,
        numbers=numbers,
        rows=rows,
        outcomes=outcomes,
        segments=dict(metadata.segments),
        format_version=metadata.format_version,
        rounding_limit=get_rules(metadata).select_rounding_limit(metadata),
        decisions=tuple(list_decisions(gate, first_decision, stop_decision)),
        trials=list_trial_results(gate, stop_decision),
        is_validated=inputs.is_validated,
        is_gated=inputs.is_gated,
        stale_count=gate.stale_count,
        served=inputs.served,
        served_change=inputs.served_change,
        copied_versions=tuple(metadata.channels.copied_versions),
        can_probe=inputs.can_probe,
        probe_trial=inputs.probe_trial,
        base_probes=base_probes,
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
    return selection.filter_updates(is_kept, outcomes)
