"""No exception in a step or in the gate, and no oversized record, stops publication."""

import asyncio
import gc
import sys
import weakref
from contextlib import suppress
from dataclasses import replace
from types import SimpleNamespace
from unittest.mock import Mock

import msgspec
import numpy as np
import pytest
from structlog.testing import capture_logs

from fedpace.aggregation import step
from fedpace.errors import UnavailableError
from fedpace.ledger import records
from fedpace.ledger.settings import Settings
from fedpace.ledger.updates import Outcome
from fedpace.log.ledger_log import MAX_RECORD_BYTES
from fedpace.monitoring.problems import find_ledger_problems
from fedpace.policy.interface import Pace
from fedpace.server.publication.leadership import Leadership
from fedpace.server.publication.missing_segments import MissingSegments
from fedpace.server.publication.publisher import Publisher
from fedpace.serving import trials
from tests.support.core import MEAN_POLICY, SCHEMA, MeanPolicy, MemoryCoordinator
from tests.support.rollout import change_settings
from tests.support.validation import replay_log
from tests.support.virtual_fleet import VirtualFleet


def create_leadership(coordinator):
    """Return the node's own publisher on the coordinator's state and storage."""

    async def commit_record(record):
        assert len(records.encode_value(record)) <= MAX_RECORD_BYTES
        return coordinator.apply_record(record)

    async def read_extent(extent):
        return coordinator.contents[extent]

    async def append_extent(_, parts):
        return coordinator.store_bytes(b"".join(parts))

    async def compute_totals(plan):
        return coordinator.compute_totals(plan), []

    replica = SimpleNamespace(
        node_name="first",
        state=coordinator.state,
        incarnation=coordinator.state.incarnations["first"],
        clock=SimpleNamespace(get_time=lambda: coordinator.get_time()),
        commit_record=commit_record,
        is_voter=lambda: True,
    )
    store = SimpleNamespace(read=read_extent, writer=SimpleNamespace(append=append_extent))
    summation = SimpleNamespace(compute_totals=compute_totals)
    publisher = Publisher(replica, store, summation, MissingSegments(replica, store))
    return Leadership(replica, None, publisher), publisher


@pytest.fixture(autouse=True)
def append_without_retries(monkeypatch):
    monkeypatch.setattr(
        "fedpace.server.publication.publisher.RetriedAppends",
        lambda writer: SimpleNamespace(start_attempt=lambda: None, append=writer.append),
    )
    with capture_logs():  # The default renderer takes seconds for a traceback.
        yield


def resolve_updates(coordinator, max_version_count=10):
    """Return the failure that the status shows afterwards."""
    leadership, publisher = create_leadership(coordinator)
    for _ in range(max_version_count):
        if coordinator.state.updates.pending_count:
            asyncio.run(publisher.publish_version())
    assert coordinator.state.updates.pending_count == 0
    return leadership.get_failure()


def inject_defect(monkeypatch, is_triggered, error_type=ZeroDivisionError):
    """`is_triggered(plan)` decides whether the step raises, outside the policy's part."""
    run_policy = step._run_policy

    def run_or_raise(plan, sums):
        if is_triggered(plan):
            raise error_type("injected")
        return run_policy(plan, sums)

    monkeypatch.setattr(step, "_run_policy", run_or_raise)


def create_coordinator(update_count=20):
    """The policy has a state, and the update of device `index` has the value `index + 1`."""
    coordinator = MemoryCoordinator(Settings(policy=MEAN_POLICY))
    coordinator.upload_updates(("trainer", 0, 1.0))
    coordinator.publish_version()
    coordinator.upload_updates(*((f"meter-{item}", 1, item + 1) for item in range(update_count)))
    return coordinator


def run_until_probe():
    def train(_, weights):
        return 0.1 * (1 - weights), float(np.mean((1 - weights) ** 2))

    fleet = VirtualFleet(SCHEMA, np.zeros(4), train, np.full(60, 30.0))
    end_times = iter(range(3600))
    while not fleet.state.get_current_entry().probe:
        fleet.run_until(next(end_times))
    return fleet


def test_trial_whose_models_are_equal_is_measured():
    fleet = run_until_probe()
    gate = fleet.state.metadata.serving
    gate.trial.candidate = msgspec.structs.replace(
        gate.trial.candidate, weights=fleet.state.inference
    )
    fleet.upload_update(1000, fleet.state.version, 0.1, 1.0)
    record = fleet.prepare_publication()
    assert record.entry.rejected_count == 0
    assert [slope for _, slope in record.probe_slopes][-1] == 0


def test_defect_in_a_trial_ends_only_the_trial(monkeypatch):
    fleet = run_until_probe()
    monkeypatch.setattr("fedpace.aggregation.probes._get_trial_models", lambda *_: [1 / 0])
    fleet.upload_update(1000, version := fleet.state.version, 0.1, 1.0)
    assert "ZeroDivisionError" in resolve_updates(fleet, 1)
    assert fleet.log[-1].is_trial_lost and not fleet.log[-1].is_policy_reset
    assert fleet.get_outcome("meter-1000", version) == Outcome.APPLIED


@pytest.mark.parametrize(
    ("is_triggered", "rejected_indexes", "is_policy_reset"),
    [
        (lambda plan: len(plan.rows) > 6, [], False),
        (lambda plan: 2 * 8 in plan.rows["norm"], [7], False),
        (lambda plan: plan.context.version == 1 and plan.policy_state["step_count"], [], True),
    ],
    ids=["large_buffer", "one_update", "policy_state"],
)
def test_defect_in_a_step_costs_only_its_cause(
    monkeypatch, is_triggered, rejected_indexes, is_policy_reset
):
    coordinator = create_coordinator()
    inject_defect(monkeypatch, is_triggered)
    assert "ZeroDivisionError" in resolve_updates(coordinator)
    assert [coordinator.get_outcome(f"meter-{index}", 1) for index in range(20)] == [
        Outcome.STEP_FAILED if index in rejected_indexes else Outcome.APPLIED for index in range(20)
    ]
    publications = [item for item in coordinator.log if isinstance(item, records.PublicationRecord)]
    assert any(item.is_policy_reset for item in publications) == is_policy_reset
    monkeypatch.undo()  # A later release without the defect must replay the history too.
    assert replay_log(coordinator, coordinator.log)[0].version == coordinator.state.version


def test_updates_stay_pending_until_their_deadline_if_every_step_raises(monkeypatch):
    coordinator = create_coordinator()
    inject_defect(monkeypatch, lambda _: True)
    with pytest.raises(UnavailableError, match="ZeroDivisionError"):
        resolve_updates(coordinator)
    assert coordinator.state.updates.pending_count == 20
    coordinator.get_time = lambda: 100 + coordinator.state.settings.payload_deadline_seconds
    assert "ZeroDivisionError" in resolve_updates(coordinator, 1)
    assert coordinator.state.outcome_counts == {"applied": 1, "step_failed": 20}
    monkeypatch.undo()
    assert replay_log(coordinator, coordinator.log)[0].version == 2


def test_rejection_at_the_deadline_replays_without_a_policy_state(monkeypatch):
    coordinator = MemoryCoordinator()
    coordinator.upload_updates(("meter", 0, 1.0))
    inject_defect(monkeypatch, lambda _: True)
    coordinator.get_time = lambda: 100 + coordinator.state.settings.payload_deadline_seconds
    resolve_updates(coordinator, 1)
    monkeypatch.undo()
    assert replay_log(coordinator, coordinator.log)[0].outcome_counts == {"step_failed": 1}


@pytest.mark.parametrize("max_row_count", [6, 0])
def test_lack_of_memory_shrinks_the_step_and_rejects_nothing_before_the_deadline(
    monkeypatch, max_row_count
):
    coordinator = create_coordinator()
    inject_defect(monkeypatch, lambda plan: len(plan.rows) > max_row_count, MemoryError)
    with suppress(UnavailableError):
        resolve_updates(coordinator)
    assert coordinator.state.outcome_counts == {"applied": 21 if max_row_count else 1}
    coordinator.get_time = lambda: 100 + coordinator.state.settings.payload_deadline_seconds
    resolve_updates(coordinator, 1)
    assert coordinator.state.get_current_entry().policy_state is not None


@pytest.mark.parametrize(
    "change_result",
    [
        sys.exit,
        Mock(side_effect=asyncio.CancelledError),
        Mock(side_effect=KeyboardInterrupt),
        lambda result: replace(result, pace=Pace(2, 0.0, 1.0, hold_reason=10**30)),
    ],
    ids=["exit", "cancellation", "interrupt", "unstorable_pace"],
)
def test_policy_that_exits_or_returns_an_unstorable_pace_fails_its_step(monkeypatch, change_result):
    coordinator, apply_step = create_coordinator(), MeanPolicy.apply_step
    monkeypatch.setattr(MeanPolicy, "apply_step", lambda *items: change_result(apply_step(*items)))
    resolve_updates(coordinator, 1)
    assert coordinator.state.outcome_counts == {"applied": 1, "step_failed": 20}


@pytest.mark.parametrize("error_type", [UnavailableError, ZeroDivisionError])
async def test_failed_attempt_is_freed_without_the_cycle_collector(error_type):
    coordinator, selections = create_coordinator(), []

    def compute_totals(plan):
        selections.append(weakref.ref(plan.selection))
        raise error_type

    coordinator.compute_totals = compute_totals
    gc.disable()
    try:
        with suppress(UnavailableError):
            await create_leadership(coordinator)[1].publish_version()
        await asyncio.sleep(0.01)  # The loop's current callback still refers to the task.
        assert selections and not any(reference() for reference in selections)
    finally:
        gc.enable()


async def test_unexpected_exception_does_not_end_the_publisher():
    coordinator = create_coordinator()
    assert coordinator.apply_record(records.ClaimRecord("first", None))
    coordinator.get_time = lambda: 1000.0
    (leadership, _), failures = create_leadership(coordinator), []

    async def raise_then_cancel():
        failures.append(leadership.get_failure())
        raise asyncio.CancelledError if len(failures) > 1 else KeyError("injected")

    with suppress(asyncio.CancelledError):
        await leadership.run(raise_then_cancel)
    assert failures == [None, "KeyError('injected')"]


def test_many_updates_from_a_probe_are_resolved_in_records_that_fit():
    fleet = run_until_probe()
    upload = fleet.prepare_segment([("meter", fleet.state.version, 0.1)])
    for start in range(0, 110_000, 10_000):
        headers = [
            msgspec.structs.replace(upload.headers[0], device_id=f"many-{index}")
            for index in range(start, start + 10_000)
        ]
        assert fleet.apply_record(msgspec.structs.replace(upload, headers=headers))
    assert resolve_updates(fleet, 2) is None
    assert fleet.state.outcome_counts.keys() == {"applied"}


def test_updates_from_a_probe_are_due_before_they_exceed_one_record():
    fleet = run_until_probe()
    change_settings(fleet, "maximum_interval_seconds=3600", "minimum_interval_seconds=3600")
    upload, count = fleet.prepare_segment([("meter", fleet.state.version, 0.1)]), 0
    while fleet.state.get_publication_time() > fleet.now_seconds:
        headers = [
            msgspec.structs.replace(upload.headers[0], device_id=f"many-{index}")
            for index in range(count, count + 10_000)
        ]
        count += len(headers)
        assert fleet.apply_record(msgspec.structs.replace(upload, headers=headers))
    assert resolve_updates(fleet, 1) is None
    assert (count, fleet.state.updates.pending_count) == (80_000, 0)


def test_defect_in_the_gate_ends_the_trial_and_keeps_the_version(monkeypatch):
    fleet = run_until_probe()
    fleet.allows_defects, served, version = True, fleet.state.inference, fleet.state.version
    monkeypatch.setattr(trials, "review_trial_if_due", lambda *_: 1 / 0)
    fleet.upload_update(1000, version, 0.1, 1.0)
    fleet.publish_version()
    state = fleet.state
    assert (state.version, state.inference, state.gate.trial) == (version + 1, served, None)
    assert fleet.get_outcome("meter-1000", version) == Outcome.APPLIED
    problems = {item.code: item.message for item in find_ledger_problems(state, fleet.now_seconds)}
    assert "ZeroDivisionError" in problems["publication_failing"]
