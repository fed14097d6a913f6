"""The served loss is never that of training weights that devices are not served."""

import pytest
from msgspec.structs import replace

from fedpace.ledger import records
from fedpace.ledger.machine import discard_history
from fedpace.ledger.settings import EvaluationSettings, Settings, ValidationSettings
from fedpace.ledger.snapshot import decode_snapshot, encode_snapshot
from fedpace.monitoring.hold import find_weights_version
from fedpace.monitoring.quality import estimate_version_loss
from tests.policy.properties.fleets import ControlledFleet
from tests.policy.properties.quadratic_task import QuadraticTask
from tests.support.core import MEAN_POLICY, MemoryCoordinator
from tests.support.monitoring import TimelineDriver, assess_quality


def test_loss_of_a_version_that_the_gate_keeps_serving():
    settings = Settings(policy=MEAN_POLICY, validation=ValidationSettings(mode="required"))
    driver = TimelineDriver(MemoryCoordinator(settings))
    for index in range(60):
        driver.publish_version([0.95**index] * 20)
    quality, _ = assess_quality(driver.state)
    assert driver.state.inference_version == 0
    assert quality.served.loss == pytest.approx(1.0, rel=0.1)
    assert quality.trend == "improving"
    assert "devices are served the weights of version 0" in quality.explanation


@pytest.mark.parametrize("max_staleness", [5000, 5])
def test_loss_of_weights_that_the_policy_holds(max_staleness):
    driver = TimelineDriver(
        MemoryCoordinator(Settings(policy=MEAN_POLICY, max_staleness=max_staleness))
    )
    for index in range(60):
        driver.publish_version([0.95**index] * 20, held_seconds=5.0 * max(index - 9, 0))
    discard_history(driver.state, update_count=0, version=60)
    quality, _ = assess_quality(driver.state)
    assert quality.served.loss == pytest.approx(0.95**10, rel=0.1)
    assert estimate_version_loss(driver.state, [], 60) == quality.served
    assert "devices are served the weights of version 10" in quality.explanation
    driver.publish_version([0.95**60] * 20)
    quality, _ = assess_quality(driver.state)
    assert quality.served.loss < 0.1
    assert "served" not in quality.explanation


def test_loss_of_held_weights_follows_their_probes_after_a_drift():
    driver = TimelineDriver()
    for index in range(60):
        loss = 0.01 if index < 48 else 20.0 if index % 3 == 0 else 5.0
        driver.publish_version([loss] * 9 + [1e30, None], held_seconds=5.0, is_probe=index % 3 == 2)
    assert assess_quality(driver.state)[0].served.loss == 20
    restarted = decode_snapshot(b"".join(encode_snapshot(driver.state)))
    assert assess_quality(restarted)[0].served.loss == 20
    driver.roll_back(59)
    assert not driver.state.timeline.held_losses


def test_hold_after_a_hook_names_the_accepted_version():
    task = QuadraticTask(0, "loss", distance=0.0)
    fleet = ControlledFleet(task, Settings(evaluation=EvaluationSettings("hooks:silent")))
    fleet.run_ticks(60)
    state = fleet.state
    withheld_version, settings = (
        state.version,
        replace(state.settings, evaluation=EvaluationSettings()),
    )
    assert fleet.apply_record(records.SettingsRecord(state.control_epoch, settings))
    fleet.run_ticks(10)
    assert state.version > withheld_version > 1
    assert state.get_current_entry().inference.digest == state.versions[0].inference.digest
    assert find_weights_version(state, state.version) == state.timeline.held_version == 0
    assert find_weights_version(state, withheld_version) == withheld_version
    state.timeline.held_version = None  # As after the hold.
    assert find_weights_version(state, state.version) == 0


def test_served_loss_omits_the_reports_before_a_steep_fall():
    driver = TimelineDriver()
    for loss in [4.0] * 100 + [0.01] * 3:
        driver.publish_version([loss] * 40)
    assert assess_quality(driver.state)[0].served.loss == pytest.approx(0.01)
