"""The policy of format 1's behaviour on a quadratic loss, whose optimum is known."""

import hashlib

import numpy as np
import pytest
from numpy.testing import assert_allclose

from tests.policy.quadratic import MIXED_STALENESS, SIDE, create_random_weights
from tests.released.policies.fedpace_1.fleet import QuadraticFleet, create_cold_fleet


@pytest.mark.parametrize(
    "scales", [{}, {"unit": 1000}, {"unit": 0.001}, {"update_scale": 1000}, {"update_scale": 0.001}]
)
def test_untrained_model_converges_in_any_unit(scales):
    fleet = create_cold_fleet(**scales)
    assert fleet.train(200)[1, -1] < 0.03


def test_all_zero_model_converges():
    assert QuadraticFleet(np.zeros(SIDE * SIDE), create_random_weights(1)).train(200)[1, -1] < 0.03


def test_curvature_is_measured_when_every_update_is_stale():
    fleet = create_cold_fleet()
    assert fleet.train(400, np.arange(35, 45))[1, -1] < 0.1
    agreement, square = fleet.driver.state["regression"]
    assert_allclose(agreement / square, 0.1, rtol=0.1)


def test_statistics_in_header_norm_do_not_hide_signal():
    fleet = create_cold_fleet()
    assert fleet.train(200, norm=10_000.0)[1, -1] < 0.1


def test_burst_of_old_updates_barely_moves_model():
    fleet = create_cold_fleet()
    fleet.train(400)
    before = fleet.result
    for _ in range(3):
        fleet.publish_version(np.full(5000, 400))
    assert np.abs(fleet.result.parameters - before.parameters).max() < 1e-4
    assert fleet.result.pace.minimum_interval_seconds < 2 * before.pace.minimum_interval_seconds
    assert fleet.train(20)[1].max() < 0.03


@pytest.mark.parametrize("version_count", [0, 200])
def test_weight_strictly_decreases_with_staleness(version_count):
    fleet = create_cold_fleet()
    fleet.slow_shift = 1.0
    fleet.train(version_count)
    weights = fleet.compute_weights(np.arange(1001)).astype(np.float32)
    assert (np.diff(weights) < 0).all()


@pytest.mark.parametrize(("slow_shift", "lowest", "highest"), [(0.0, 0.05, 0.3), (0.3, 0.85, 1)])
def test_discount_flattens_when_slow_devices_differ(slow_shift, lowest, highest):
    fleet = create_cold_fleet()
    fleet.slow_shift = slow_shift
    fleet.train(500)
    fresh, stale = fleet.compute_weights([0, 30])
    assert lowest < stale / fresh < highest


def test_rare_device_weighs_more_than_frequent_one():
    fleet = create_cold_fleet()
    fleet.train(3, gap_seconds=1000.0)
    frequent, rare = fleet.compute_weights([0, 0], gap_seconds=[300.0, 1800.0])
    assert_allclose(rare / frequent, ((1.8 + 0.2) / (0.3 + 0.2)) ** 0.6)


def test_huge_update_counts_no_more_than_typical_one():
    fleet = create_cold_fleet()
    fleet.train(20)
    large, huge = fleet.compute_weights([0, 0], norm=[100.0, 1e6])
    assert_allclose(large * 100, huge * 1e6)


def measure_interval(elapsed_seconds=20.0, **options):
    fleet = create_cold_fleet(**options)
    fleet.train(150, elapsed_seconds=elapsed_seconds)
    return fleet, fleet.result.pace.minimum_interval_seconds


def test_interval_follows_delays():
    intervals = [measure_interval(scale, admitted_delay_seconds=0)[1] for scale in (0.25, 32.0)]
    assert_allclose(intervals[1] / intervals[0], 128, rtol=0.01)


@pytest.mark.parametrize(("admitted_seconds", "expected_seconds"), [(0, 2 * 810), (5400, 5400)])
def test_bound_covers_seen_and_unseen_delays(admitted_seconds, expected_seconds):
    _, interval = measure_interval(max_staleness=100, admitted_delay_seconds=admitted_seconds)
    assert 100 * interval >= expected_seconds


def test_clock_jump_barely_changes_interval():
    fleet, interval = measure_interval()
    fleet.publish_version(elapsed_seconds=1e9)
    for count in range(1, 41):
        delays = 20 * (MIXED_STALENESS + 0.5) + 1e9 * (count <= MIXED_STALENESS)
        fleet.publish_version(elapsed_seconds=20.0, delay_seconds=delays)
    assert fleet.result.pace.minimum_interval_seconds < 3 * interval


def test_step_shrinks_when_settings_slow_pace():
    def measure_step(update_count):
        fleet = create_cold_fleet()
        fleet.train(60, np.resize(MIXED_STALENESS, update_count), elapsed_seconds=20.0)
        before = fleet.result.parameters
        fleet.publish_version(np.resize(MIXED_STALENESS, update_count), elapsed_seconds=20.0)
        return np.linalg.norm(fleet.result.parameters - before)

    # The policy asks for a version every 3 s or so. With 10 updates, one version is all it can get.
    assert measure_step(100) < 0.7 * measure_step(10)


def test_result_has_same_bits_on_every_machine():
    """Published histories replay only while this digest holds: changed formulas need a new name."""
    fleet = create_cold_fleet()
    fleet.slow_shift = 0.3
    fleet.train(100, gap_seconds=100.0 + MIXED_STALENESS)
    digest = hashlib.sha256(fleet.result.inference_parameters.tobytes()).hexdigest()
    assert digest[:16] == "066726699019a01a"
