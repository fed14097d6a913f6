"""The two-loop policy as a whole, without a ledger or a gate."""

import hashlib

import numpy as np
import pytest

from fedpace.policy.two_loop import threads
from fedpace.policy.two_loop.plan import HeaderState
from fedpace.policy.two_loop.storage import decode_state
from tests.policy.driver import PolicyDriver
from tests.policy.quadratic import MIXED_STALENESS, create_cold_fleet, create_random_weights

NAME = "fedpace-4"
DEVICES = {"device_index": 100}


@pytest.mark.parametrize("scales", [{}, {"unit": 1000}, {"unit": 0.001}, {"update_scale": 0.001}])
def test_untrained_model_converges_in_any_unit(scales):
    assert create_cold_fleet(name=NAME, **scales).train(300, **DEVICES)[1, -1] < 0.03


def test_slow_devices_get_their_whole_share_of_the_optimum():
    """Three in ten updates are at least 20 versions stale, and their optimum is shifted."""
    fleet = create_cold_fleet(name=NAME)
    fleet.slow_shift = shift = create_random_weights(7)
    fleet.train(600, **DEVICES)
    assert (fleet.driver.served - fleet.optimum) @ shift / (shift @ shift) == pytest.approx(
        0.3, abs=0.02
    )


@pytest.mark.parametrize("seconds", [1.0, 54.0])
def test_burst_of_old_updates_barely_moves_the_model(seconds):
    fleet = create_cold_fleet(name=NAME)
    error = fleet.train(400, elapsed_seconds=seconds, **DEVICES)[1, -1]
    interval = fleet.result.pace.minimum_interval_seconds
    for _ in range(3):
        fleet.publish_version(np.full(5000, 400), elapsed_seconds=seconds, **DEVICES)
    assert fleet.result.pace.minimum_interval_seconds < 2 * interval
    errors = fleet.train(60, elapsed_seconds=seconds, **DEVICES)[1]
    # The loss is the squared error plus the squared noise of 0.2.
    assert errors.max() ** 2 + 0.04 < 1.01 * (error**2 + 0.04)


def test_burst_with_an_admitted_delay_does_not_undo_a_drift():
    fleet = create_cold_fleet(name=NAME)
    fleet.train(260, **DEVICES)
    fleet.optimum = fleet.optimum + 0.3 * create_random_weights(5)
    error = fleet.train(140, **DEVICES)[1, -1]
    fleet.train(3, np.full(5000, 150), **DEVICES)
    assert fleet.train(100, **DEVICES)[1].max() ** 2 + 0.04 < 1.01 * (error**2 + 0.04)


@pytest.mark.parametrize("version_count", [0, 100])
def test_weight_never_increases_with_staleness(version_count):
    fleet = create_cold_fleet(name=NAME)
    fleet.train(version_count)
    weights = fleet.compute_weights(np.arange(1001))
    assert (np.diff(weights) <= 0).all()
    assert (np.diff(weights[: version_count + 1]) < 0).all()


def test_drift_lowers_the_age():
    fleet, ages = create_cold_fleet(name=NAME), []
    for shift, version_count in ((0, 300), (0, 300), (1, 40)):
        fleet.optimum = fleet.optimum + shift
        fleet.train(version_count, MIXED_STALENESS // 4, **DEVICES)
        ages.append(decode_state(fleet.driver.state["header"], HeaderState).progress.age_seconds)
    assert ages[2] < ages[0] < 0.6 * ages[1]


def test_wait_for_the_launch_is_no_training_time():
    def train_model(wait_seconds):
        fleet = create_cold_fleet(name=NAME)
        fleet.publish_version([0], elapsed_seconds=wait_seconds, **DEVICES)
        for version in range(1, 40):
            staleness = np.minimum(MIXED_STALENESS, version)
            delays = staleness + 0.5 + wait_seconds * (staleness == version)
            fleet.publish_version(delay_seconds=delays, **DEVICES)
        return fleet.driver.parameters

    np.testing.assert_allclose(train_model(60.0), train_model(10.0), atol=1e-3)


def test_bound_covers_jobs_that_have_not_been_seen():
    fleet = create_cold_fleet(name=NAME, max_staleness=100)
    fleet.train(150, elapsed_seconds=20.0)
    assert 100 * fleet.result.pace.minimum_interval_seconds >= 5400


def run_random_versions(shapes, version_count, weight_scale=1.0, update_scale=0.01, **columns):
    """The values come from integers, whose stream NumPy keeps across its releases."""
    generator, size = np.random.RandomState(0), sum(int(np.prod(shape)) for shape in shapes)
    start = weight_scale * generator.randint(-99, 100, size) / 100
    driver = PolicyDriver(NAME, start, shapes=shapes)
    for version in range(version_count):
        updates = update_scale * generator.randint(-99, 100, (6, size)) / 100
        staleness = np.minimum([0, 0, 1, 3, 9, 15], version)
        result = driver.apply_updates(updates, staleness, **DEVICES | columns)
    return result


@pytest.mark.parametrize(
    ("format_version", "digest"), [(4, "fda70e94c391985e"), (5, "1354cca266bd312d")]
)
def test_result_has_same_bits_on_every_machine(monkeypatch, format_version, digest):
    monkeypatch.setattr("tests.policy.driver.FORMAT_VERSION", format_version)
    result = run_random_versions([(40, 30), (40,), (7,), (3, 2, 5)], 40)
    data = result.parameters.tobytes() + result.inference_parameters.tobytes()
    assert hashlib.sha256(data).hexdigest()[:16] == digest


def test_threads_do_not_change_the_bits(monkeypatch):
    shapes = [(300, 70), (300,), (40, 30), (40,), (7,)]
    expected = run_random_versions(shapes, 16)
    monkeypatch.setattr(threads, "MIN_MODEL_SIZE", 0)
    result = run_random_versions(shapes, 16)
    assert result.parameters.tobytes() == expected.parameters.tobytes()
    assert result.state["model"].tobytes() == expected.state["model"].tobytes()


def test_threads_inherit_the_floating_point_error_state():
    with np.errstate(all="raise"), pytest.raises(FloatingPointError):
        threads.map_parts(np.reciprocal, np.zeros((2, 1)), threads.MIN_MODEL_SIZE)


@pytest.mark.parametrize("shapes", [[()], [(1, 1), (1,)], [(300, 2), (5,)]])
@pytest.mark.parametrize(
    "arguments",
    [
        {"weight_scale": 0.0},
        {"update_scale": 1e-30},
        {"weight_scale": 1e15, "update_scale": 1e12},
        {"elapsed_seconds": 0.0},
        {"elapsed_seconds": 1e12, "gap_seconds": 1e12},
        {"delay_seconds": -5.0, "work_fraction": 1e-9},
    ],
)
def test_extreme_inputs_leave_everything_finite(shapes, arguments):
    result = run_random_versions(shapes, 16, **arguments)
    assert np.isfinite([result.parameters, result.inference_parameters]).all()
    assert 0 < result.pace.minimum_interval_seconds < np.inf
    assert 0 < result.pace.job_rate_per_second < np.inf


def test_state_is_at_most_ten_times_the_model():
    result = run_random_versions([(128, 96), (128,), (24, 128), (24,), (96, 128), (96,)], 20)
    assert sum(array.nbytes for array in result.state.values()) <= 10 * result.parameters.nbytes
