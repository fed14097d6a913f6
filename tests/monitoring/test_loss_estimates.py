"""The losses that status shows are those of the reports and of the weights that it names."""

import math

import numpy as np
import pytest
from msgspec.structs import replace

from fedpace.ledger import records
from fedpace.ledger.machine import discard_history
from fedpace.ledger.settings import EvaluationSettings, Settings, ValidationSettings
from fedpace.ledger.snapshot import decode_snapshot, encode_snapshot
from fedpace.ledger.timeline import loss_panel
from fedpace.monitoring.chart import build_chart
from fedpace.monitoring.loss_estimates import estimate_version_loss
from fedpace.monitoring.policy_hold import find_weights_version
from fedpace.policy.interface import PolicySpec
from tests.policy.properties.fleets import ControlledFleet
from tests.policy.properties.quadratic_task import QuadraticTask
from tests.support.core import MEAN_POLICY, MemoryCoordinator
from tests.support.monitoring import TimelineDriver, assess_quality


@pytest.mark.parametrize("high_count", [1, 8])
def test_served_loss_and_chart_show_the_mean_and_status_gives_its_error(high_count):
    driver, losses = TimelineDriver(), [1.0] * (100 - high_count) + [100.0] * high_count
    for _ in range(20):
        driver.publish_version([*losses, 1e30])
    served = assess_quality(driver.state)[0].served
    assert (served.loss, served.report_count) == (pytest.approx(np.mean(losses)), 200)
    assert served.standard_error == pytest.approx(np.std(losses) / math.sqrt(199))
    ticks = [
        float(item.label) for item in build_chart(driver.state.timeline.periods, []).loss_ticks
    ]
    assert min(ticks) <= served.loss <= max(ticks)


def test_groups_omit_devices_that_have_stopped():
    driver = TimelineDriver()
    driver.publish_version([0.1] * 20 + [50.0] * 5)
    assert assess_quality(driver.state)[0].groups["loss:over 3x median"].report_count == 5
    for _ in range(10):
        driver.publish_version([0.1] * 20)
    groups = assess_quality(driver.state)[0].groups
    assert {name: item.report_count for name, item in groups.items()} == {"delay:under 10 s": 20}


def test_panel_is_bounded_and_outlasts_a_restart():
    driver = TimelineDriver()
    for _ in range(60):
        driver.publish_version([float(index) for index in range(2500)])
    panel = driver.state.timeline.loss_panel
    assert loss_panel.get_rows(panel)["loss"].tolist() == list(range(0, 2500, 4))
    assert len(panel.snapshots) == loss_panel.MAX_SNAPSHOT_COUNT
    restarted = decode_snapshot(b"".join(encode_snapshot(driver.state)))
    assert assess_quality(restarted) == assess_quality(driver.state)


def test_one_more_high_loss_does_not_double_the_served_loss_of_the_first_reports():
    driver, estimates = TimelineDriver(), []
    for high_count in (4, 5):
        driver.publish_version([1.0] * (200 - high_count) + [1000.0] * high_count)
        estimates.append(assess_quality(driver.state)[0].served.loss)
    assert estimates[1] < 2 * estimates[0]


@pytest.mark.parametrize("share", [0.01, 0.015, 0.02, 0.03, 0.08])
def test_served_loss_is_the_mean_while_a_random_share_of_the_losses_is_high(share):
    driver, generator, estimates = TimelineDriver(), np.random.default_rng(0), []
    for _ in range(120):
        driver.publish_version(np.where(generator.random(50) < share, 1000.0, 1.0).tolist())
        estimates.append(assess_quality(driver.state)[0].served.loss)
    assert np.mean(estimates[40:]) == pytest.approx(1 + 999 * share, rel=0.2)


@pytest.mark.parametrize(("before", "after"), [(1.0, 1000.0), (1000.0, 1.0)])
def test_served_loss_follows_a_large_group_within_300_reports(before, after):
    driver = TimelineDriver()
    for loss in [before] * 60 + [after] * 5:
        driver.publish_version([1.0] * 42 + [loss] * 8)
    for _ in range(45):
        driver.publish_version([1.0] * 42 + [after] * 8)
        assert assess_quality(driver.state)[0].served.loss == pytest.approx(0.84 + 0.16 * after)


def test_loss_of_a_version_that_the_gate_keeps_serving():
    settings = Settings(policy=MEAN_POLICY, validation=ValidationSettings(mode="required"))
    driver = TimelineDriver(MemoryCoordinator(settings))
    for index in range(60):
        driver.publish_version([0.95**index] * 20)
    quality, _ = assess_quality(driver.state)
    assert driver.state.inference_version == 0
    assert quality.served.loss == pytest.approx(1.0, rel=0.1)
    assert quality.trend == "improving"
    assert quality.training.loss < 0.1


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
    assert (driver.state.inference_version, quality.weights_version) == (60, 10)
    driver.publish_version([0.95**60] * 20)
    quality, _ = assess_quality(driver.state)
    assert quality.served.loss < 0.1
    assert quality.weights_version == 61


def test_hold_after_a_hook_names_the_accepted_version():
    task = QuadraticTask(0, "loss", distance=0.0)
    settings = Settings(
        policy=PolicySpec("fedpace-3"), evaluation=EvaluationSettings("hooks:silent")
    )
    fleet = ControlledFleet(task, settings)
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
