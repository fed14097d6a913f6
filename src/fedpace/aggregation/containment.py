"""Keeps a defect in a step from stopping publication.

A step is deterministic, so an exception in it would repeat on every node and after every restart.
The publisher therefore retries with less: without the trial, with fewer updates, and without the
policy's state. The record shows each of these choices, so replay repeats only the last attempt.
"""

from collections.abc import Awaitable, Callable
from dataclasses import replace
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedpace.aggregation.checkpoint import Checkpoint
from fedpace.aggregation.minimum_devices import enforce_minimum_devices
from fedpace.aggregation.selection import Selection
from fedpace.aggregation.step import Publication, skip_step
from fedpace.errors import FedpaceError, UnavailableError
from fedpace.ledger.updates import Outcome

RunStep = Callable[[Selection, Checkpoint], Awaitable[Publication]]


class ContainedStep(NamedTuple):
    parent: Checkpoint  # From which `publication` was computed.
    publication: Publication
    defect: Exception | None = None  # Of the first attempt.


async def run_contained_step(
    run_step: RunStep, selection: Selection, parent: Checkpoint
) -> ContainedStep:
    """Raise UnavailableError if every attempt fails, and no update is overdue yet."""
    defects: list[Exception] = []
    try:
        return await _try_alternatives(run_step, selection, parent, defects)
    finally:
        defects.clear()  # It would form a cycle with their frames, and keep each attempt's arrays.


async def _try_alternatives(
    run_step: RunStep, selection: Selection, parent: Checkpoint, defects: list[Exception]
) -> ContainedStep:
    async def try_step(updates: Selection, start: Checkpoint) -> ContainedStep | None:
        try:
            return ContainedStep(start, await run_step(updates, start), next(iter(defects), None))
        except (FedpaceError, OSError):
            raise
        except Exception as error:
            defects[1:] = [error]  # The first and the last.
            return None

    if step := await try_step(selection, parent):
        return step
    if selection.probe_trial is not None:
        parent = replace(parent, trial_weights={})
        if step := await try_step(selection, parent):
            return step
    failing = selection
    while (first_half := _select_first_half(failing)) is not None:
        if step := await try_step(failing := first_half, parent):
            return step
    can_reject = selection.format_version >= 5
    is_deterministic = not isinstance(defects[-1], MemoryError)
    # If the others succeed, the oldest updates are the cause.
    others = _reject_updates(selection, np.isin(selection.numbers, failing.numbers))
    if is_deterministic and can_reject and _has_enough_updates(others):
        step = await try_step(others, parent)
        if step and len(step.publication.applied_weights):
            return step
    restarted = replace(parent, policy=None)
    if is_deterministic and parent.policy and (step := await try_step(selection, restarted)):
        return step
    age_seconds = selection.time_seconds - selection.rows["arrival_time_seconds"]
    is_overdue = age_seconds >= selection.settings.payload_deadline_seconds
    if not (can_reject and is_overdue.any()):
        raise UnavailableError(f"every step fails with {defects[0]!r}") from defects[0]
    overdue = _reject_updates(selection, is_overdue)
    overdue = overdue.filter_updates(is_overdue, overdue.outcomes)
    return ContainedStep(parent, skip_step(overdue, parent), defects[0])


def _select_first_half(selection: Selection) -> Selection | None:
    is_kept = np.arange(len(selection.numbers)) < len(selection.numbers) // 2
    half = selection.filter_updates(is_kept, selection.outcomes)
    return half if _has_enough_updates(half) else None


def _has_enough_updates(selection: Selection) -> bool:
    outcomes = enforce_minimum_devices(selection, is_paused=True).outcomes
    return bool(np.any(outcomes == Outcome.APPLIED)) and np.array_equal(
        outcomes, selection.outcomes
    )


def _reject_updates(selection: Selection, is_rejected: NDArray[np.bool_]) -> Selection:
    outcomes = selection.outcomes.copy()
    outcomes[is_rejected & (outcomes == Outcome.APPLIED)] = Outcome.STEP_FAILED
    return replace(selection, outcomes=outcomes, has_isolated_updates=True)
