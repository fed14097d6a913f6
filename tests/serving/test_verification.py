"""`verify` recomputes the gate's decisions from each kind of evidence."""

import asyncio

import pytest
from msgspec.structs import replace

from fedpace.errors import CorruptionError
from fedpace.history.reader import History, HistorySource
from fedpace.history.verification import verify_range
from fedpace.ledger import records
from fedpace.ledger.machine import apply_record
from fedpace.ledger.records import DecisionReason, Evidence
from fedpace.ledger.snapshot import encode_snapshot
from tests.server.test_evaluator import HookDriver
from tests.serving.test_machine import create_driver
from tests.serving.test_probes import ProbedFleet
from tests.support.core import MEAN_POLICY


def verify_log(coordinator, log):
    """Verify `log` as the unsealed records after a seal of the initial state."""
    snapshot = coordinator.store_bytes(
        b"".join(encode_snapshot(coordinator.create_initial_state()))
    )
    seal = records.Seal(0, 0, 0, 0, (0, 0), *[snapshot] * 6, None, (), snapshot)
    encoded = [(index, records.encode_record(item, 4)) for index, item in enumerate(log, 1)]

    async def read_extents(extents):
        return [coordinator.contents[extent] for extent in extents]

    history = History([seal], encoded, coordinator.state.version, None, 0)
    source = HistorySource(history, read_extents)
    return asyncio.run(verify_range(source, seal, None, allowed_policies=[MEAN_POLICY.name]))


def list_valid_records(coordinator):
    state, log = coordinator.create_initial_state(), coordinator.log
    valid = [item for index, item in enumerate(log, 1) if apply_record(state, index, item)]
    assert verify_log(coordinator, valid).last_version == coordinator.state.version
    return valid


def run_validation():
    driver = create_driver()
    driver.run_trial()
    driver.publish_version()
    return driver.coordinator


def run_probes():
    fleet = ProbedFleet()
    fleet.train_versions(30)
    return fleet


@pytest.mark.parametrize(
    ("run_trials", "evidence"),
    [(run_validation, Evidence.VALIDATION), (run_probes, Evidence.PROBES)],
)
def test_altered_decision_of_a_trial_is_detected(run_trials, evidence):
    log = list_valid_records(coordinator := run_trials())
    index = next(index for index, item in enumerate(log) if getattr(item, "decisions", ()))
    decision, *others = log[index].decisions
    assert (decision.evidence, decision.reason) == (evidence, DecisionReason.ACCEPTED)
    altered = replace(decision, reason=DecisionReason.WORSE)
    log[index] = replace(log[index], decisions=(altered, *others))
    with pytest.raises(CorruptionError, match="validation decisions"):
        verify_log(coordinator, log)


@pytest.mark.parametrize(
    ("value", "alter_record"),
    [
        (0.9, lambda record: replace(record, is_accepted=True)),
        (0.4, lambda record: replace(record, is_accepted=False)),
        (0.9, lambda record: replace(record, is_accepted=True, losses=None)),
        (0.9, lambda record: replace(record, is_accepted=True, scores={})),
        (
            0.9,
            lambda record: replace(
                record, is_accepted=True, scores={"loss": 0.9, "best_loss": 0.9}
            ),
        ),
        (0.4, lambda record: replace(record, losses=replace(record.losses, served=()))),
        (0.4, lambda record: replace(record, losses=replace(record.losses, served_version=0))),
    ],
)
def test_altered_decision_of_the_hook_is_detected(value, alter_record):
    driver = HookDriver()
    assert driver.is_value_served(0.5)
    assert driver.is_value_served(value) == (value < 0.5)
    log = list_valid_records(driver.coordinator)
    with pytest.raises(CorruptionError, match=f"sequence={len(log)} is invalid"):
        verify_log(driver.coordinator, [*log[:-1], alter_record(log[-1])])
