"""Recomputes a logged publication, and compares the result with its record."""

from collections.abc import Awaitable, Callable
from dataclasses import replace

import numpy as np

from fedpace.aggregation.checkpoint import Checkpoint
from fedpace.aggregation.rounding import compare_compact_form
from fedpace.aggregation.selection import Selection, select_updates
from fedpace.aggregation.step import (
    Publication,
    StepFailedError,
    StepPlan,
    finish_step,
    plan_step,
    skip_step,
)
from fedpace.aggregation.sums import IntegerArray
from fedpace.errors import CorruptionError
from fedpace.ledger.census_updates import decode_sketches
from fedpace.ledger.machine import decode_resolutions
from fedpace.ledger.records import PublicationRecord
from fedpace.ledger.state import LedgerState
from fedpace.ledger.updates import Outcome
from fedpace.model.encoding import compute_digest, encode_vector


async def replay_publication(
    selection: Selection,
    record: PublicationRecord,
    parent: Checkpoint,
    compute_totals: Callable[[StepPlan], Awaitable[IntegerArray]],
) -> Checkpoint:
    """Return the checkpoint of `record`, given `select_logged_updates`. A mismatch raises."""
    if record.is_policy_reset:
        parent = replace(parent, policy=None)
    if record.is_trial_lost:
        parent = replace(parent, trial_weights={})
    publication = skip_step(selection, parent)
    if np.any(selection.outcomes == Outcome.APPLIED):
        try:
            plan = plan_step(selection, parent)
            publication = finish_step(plan, await compute_totals(plan))
        except StepFailedError:
            pass  # The comparison requires that the record shows the same failure.
    _compare_publication(publication, record)
    return publication.checkpoint


def select_logged_updates(state: LedgerState, record: PublicationRecord) -> Selection:
    """`state` precedes `record`, which says only what was unavailable, withheld or undecided."""
    numbers, resolutions = decode_resolutions(record)
    selection = select_updates(state, record.entry.time_seconds, numbers, len(record.decisions))
    for outcome in (Outcome.PAYLOAD_UNAVAILABLE, Outcome.FORBIDDEN, Outcome.PRECONDITION_FAILED):
        selection.outcomes[resolutions["outcome"] == outcome] = outcome
    if record.has_isolated_updates:
        selection.outcomes[resolutions["outcome"] == Outcome.STEP_FAILED] = Outcome.STEP_FAILED
    # Later check-ins may have changed the panel since the publisher chose these.
    return replace(selection, sketched_numbers=decode_sketches(record)[0])


def _compare_publication(publication: Publication, record: PublicationRecord) -> None:
    schema, checkpoint, entry = publication.selection.schema, publication.checkpoint, record.entry
    comparisons = {
        "outcomes and weights": (publication.encode_resolutions(), record.resolutions),
        "training digest": (
            compute_digest(encode_vector(schema, checkpoint.training)),
            entry.training.digest,
        ),
        "inference digest": (
            compute_digest(encode_vector(schema, checkpoint.inference)),
            entry.inference.digest,
        ),
        "validation decisions": (publication.selection.decisions, record.decisions),
        "compact training digest": compare_compact_form(
            schema, checkpoint.training, entry.training
        ),
        "compact inference digest": compare_compact_form(
            schema, checkpoint.inference, entry.inference
        ),
        "sketches": (publication.sketches, record.sketches),
        "probe": (publication.probe, entry.probe),
        "probe slopes": (publication.probe_slopes, record.probe_slopes),
        "class slopes": (publication.class_slopes, record.class_slopes),
        "lag of the statistics": (
            publication.has_lagging_statistics,
            record.has_lagging_statistics,
        ),
        "loss of the trial": (publication.is_trial_lost, record.is_trial_lost),
        "pace": (publication.pace, entry.pace),
    }
    mismatches = [name for name, (actual, expected) in comparisons.items() if actual != expected]
    if mismatches:
        raise CorruptionError(
            f"replay of version={entry.version} differs from the ledger in: {', '.join(mismatches)}"
        )
