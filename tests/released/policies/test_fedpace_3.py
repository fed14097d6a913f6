"""The default policy's behaviour on a quadratic loss, whose optimum is known."""

import hashlib

import numpy as np
import pytest
from numpy.testing import assert_allclose

from fedpace.policy.interface import HoldReason
from fedpace.policy.parts import load_part
from fedpace.released.policies.fedpace_3.curvature import BlockState
from fedpace.released.policies.fedpace_3.rate import RateState
from tests.policy.driver import PolicyDriver
from tests.policy.properties.test_known_issues import expect_failure
from tests.policy.quadratic import (
    MIXED_STALENESS,
    SIDE,
    QuadraticFleet,
    create_cold_fleet,
    create_random_weights,
    create_trained_weights,
)

# The driver numbers each version's devices from 0, and ten would count as a very small fleet.
DEVICES = {"device_index": 100}


@pytest.fixture(params=["fedpace-2", "fedpace-3"])
def name(request):
    return request.param


def is_model_held(fleet, reasons=tuple(set(HoldReason) - {HoldReason.NONE})):
    """`fedpace-2` sets `is_model_held`, and `fedpace-3` a `hold_reason`."""
    return fleet.result.pace.is_model_held or fleet.result.pace.hold_reason in reasons


def get_age(fleet):
    return load_part(fleet.driver.state, "rate", RateState).age


@pytest.mark.parametrize("scales", [{}, {"unit": 1000}, {"unit": 0.001}, {"update_scale": 0.001}])
def test_untrained_model_converges_in_any_unit(name, scales):
    assert create_cold_fleet(name=name, **scales).train(300, **DEVICES)[1, -1] < 0.03


def test_curvature_is_measured_when_every_update_is_stale(name):
    fleet = create_cold_fleet(name=name)
    assert fleet.train(500, np.arange(35, 45), **DEVICES)[1, -1] < 0.1
    block = load_part(fleet.driver.state, "block0", BlockState)
    # An update is a tenth of the error. The variances are about equal, and a job's noise is 0.02.
    # The step's own noise in the interpolated base models biases the fit downward.
    assert 0.04 < block.agreement / block.energy * 0.02 < 0.12


def test_burst_of_old_updates_barely_moves_served_model(name):
    fleet = create_cold_fleet(name=name)
    error = fleet.train(400, **DEVICES)[1, -1]
    interval = fleet.result.pace.minimum_interval_seconds
    for _ in range(3):
        fleet.publish_version(np.full(5000, 400), **DEVICES)
    assert fleet.result.pace.minimum_interval_seconds < 2 * interval
    # The loss is the squared error plus the squared noise of 0.2.
    assert fleet.train(40, **DEVICES)[1].max() ** 2 + 0.04 < 1.01 * (error**2 + 0.04)


@pytest.mark.parametrize(
    ("staleness", "drift", "has_earlier_burst"),
    [
        (350, 0, False),
        (200, 0, False),
        (150, 0.3, False),
        (350, 0, True),
        pytest.param(150, 0.3, True, marks=expect_failure("a second burst counts as a gateway's")),
    ],
)
def test_burst_with_an_admitted_delay_does_not_undo_progress(staleness, drift, has_earlier_burst):
    assert_burst_keeps_progress("fedpace-3", staleness, drift, has_earlier_burst)


def assert_burst_keeps_progress(name, staleness, drift, has_earlier_burst):
    fleet, devices = create_cold_fleet(name=name), 100 + np.arange(5000) % 10
    for version in range(400):
        if has_earlier_burst and version == 395 - staleness:
            fleet.publish_version(np.full(5000, 3), device_index=devices)
        if version == 260:
            fleet.optimum = fleet.optimum + drift * create_random_weights(5)
        error = fleet.train(1, device_index=devices[:10])[1, -1]
    fleet.train(3, np.full(5000, staleness), device_index=devices)
    errors = fleet.train(300, device_index=devices[:10])[1]
    assert errors.max() ** 2 + 0.04 < 1.01 * (error**2 + 0.04)


@pytest.mark.parametrize("version_count", [0, 200])
def test_weight_strictly_decreases_with_staleness(name, version_count):
    fleet = create_cold_fleet(name=name)
    fleet.train(version_count)
    assert (np.diff(fleet.compute_weights(np.arange(1001)).astype(np.float32)) < 0).all()


def test_rare_device_weighs_more_than_frequent_one(name):
    fleet = create_cold_fleet(name=name)
    fleet.train(3, gap_seconds=1000.0)
    frequent, rare = fleet.compute_weights([0, 0], gap_seconds=[250.0, 4000.0])
    assert_allclose(rare / frequent, 4)


def test_large_update_is_clipped_and_one_like_the_weights_is_ignored(name):
    fleet = create_cold_fleet(name=name, update_scale=0.01)
    fleet.train(20)
    usual, large, larger, faulty = fleet.compute_weights([0] * 4, norm=[0.01, 1, 2, 12])
    assert usual > large == pytest.approx(2 * larger)
    assert faulty == 0


def test_faulty_first_update_does_not_change_a_trained_model(name):
    driver = PolicyDriver(name, create_trained_weights())
    weights = driver.parameters
    assert driver.apply_updates([weights]).inference_parameters.tobytes() == weights.tobytes()


def test_zero_model_recovers_from_a_faulty_first_update(name):
    fleet = QuadraticFleet(np.zeros(SIDE * SIDE), create_random_weights(1), name=name)
    fleet.diverging_count, fleet.divergence_sign = 1, -1000
    fleet.publish_version([0])
    fleet.diverging_count = 0
    assert fleet.train(600, **DEVICES)[1, -1] < 0.05


def measure_interval(name, elapsed_seconds=20.0, **options):
    fleet = create_cold_fleet(name=name, **options)
    fleet.train(150, elapsed_seconds=elapsed_seconds)
    return fleet, fleet.result.pace.minimum_interval_seconds


def test_interval_follows_delays(name):
    intervals = [
        measure_interval(name, scale, admitted_delay_seconds=0)[1] for scale in (0.25, 32.0)
    ]
    assert_allclose(intervals[1] / intervals[0], 128)


@pytest.mark.parametrize(("admitted_seconds", "expected_seconds"), [(0, 2 * 810), (5400, 5400)])
def test_bound_covers_seen_and_unseen_delays(name, admitted_seconds, expected_seconds):
    _, interval = measure_interval(name, max_staleness=100, admitted_delay_seconds=admitted_seconds)
    assert 100 * interval >= expected_seconds


def test_clock_jump_barely_changes_interval(name):
    fleet, interval = measure_interval(name)
    fleet.publish_version(elapsed_seconds=1e9)
    for count in range(1, 41):
        delays = 20 * (MIXED_STALENESS + 0.5) + 1e9 * (count <= MIXED_STALENESS)
        fleet.publish_version(elapsed_seconds=20.0, delay_seconds=delays)
    assert fleet.result.pace.minimum_interval_seconds < 3 * interval


def test_job_rate_obeys_the_budget_options(name):
    fleet, interval = measure_interval(name, target_update_count=3)
    assert fleet.result.pace.job_rate_per_second == pytest.approx(3 / interval)
    assert measure_interval(name, update_budget=False)[0].result.pace.job_rate_per_second == 0


def test_drift_restarts_the_rate(name):
    fleet = QuadraticFleet(create_trained_weights(), create_trained_weights(), name=name)
    assert fleet.train(1050, **DEVICES)[1].max() < 0.02
    fleet.optimum = fleet.optimum + 0.5 * create_random_weights(3)
    assert fleet.train(300, **DEVICES)[1, -1] < 0.05
    assert get_age(fleet) < 500


@pytest.mark.parametrize("reports_loss", [True, False])
def test_diverging_jobs_damage_the_served_model_only_without_the_guard(name, reports_loss):
    def train(**options):
        optimum = create_trained_weights() + 0.2 * create_random_weights(3)
        fleet = QuadraticFleet(create_trained_weights(), optimum, name=name, **options)
        fleet.diverging_count, fleet.reports_loss = 4, reports_loss
        errors = fleet.train(300, **DEVICES)[1]
        return errors.max() / np.std(optimum - create_trained_weights()), is_model_held(
            fleet, [HoldReason.WORSE]
        )

    error_ratio, is_held = train()
    assert error_ratio**2 < 1.05 and is_held
    error_ratio, is_held = train(divergence_guard=False)
    assert error_ratio**2 > 1.3 and not is_held


@pytest.mark.parametrize(
    ("name", "device_count"), [("fedpace-2", 20), ("fedpace-3", 20), ("fedpace-3", 1)]
)
def test_jobs_that_diverge_on_any_device_do_not_damage_the_served_model(name, device_count):
    """No loss is reported. Each device's mean norm includes diverging and healthy jobs."""
    shift, generator = 0.2 * create_random_weights(3), np.random.default_rng(4)
    fleet = QuadraticFleet(
        create_trained_weights(), create_trained_weights() + shift, name=name, seed=4
    )
    fleet.diverging_count = 4
    for _ in range(400):
        devices = generator.choice(device_count, 10, replace=False) if device_count > 1 else 100
        error = fleet.train(1, device_index=devices)[1, 0]
        assert error**2 < 1.05 * np.square(shift).mean()


def test_norms_that_fall_fast_do_not_hold_the_model_for_good(name):
    fleet = create_cold_fleet(name=name, untrained_start=False)
    for norm in [1.0] * 4 + [0.1] * 9:
        fleet.publish_version(norm=norm, **DEVICES)
    assert is_model_held(fleet)
    # `fedpace-3` waits for the reports of the slowest jobs.
    fleet.train(15 if name == "fedpace-2" else MIXED_STALENESS.max(), norm=0.09, **DEVICES)
    assert not is_model_held(fleet)


@pytest.mark.parametrize("name", ["fedpace-2"])
def test_training_that_raises_the_reported_loss_is_reversed(name):
    fleet = create_cold_fleet(name=name)
    earlier_served = []
    for _ in range(104):  # Two periods.
        fleet.publish_version(training_loss=1.0, **DEVICES)
        earlier_served.append(fleet.result.inference_parameters.tobytes())
    fleet.optimum = fleet.optimum + 0.01  # Too little for the trend to show drift.
    served = []
    for _ in range(2):  # Each verdict sets the training weights to the inference weights.
        for _ in range(60):
            fleet.publish_version(training_loss=2.0, **DEVICES)
            served.append(fleet.result.inference_parameters.tobytes())
            if fleet.result.parameters.tobytes() == served[-1]:
                break
        assert fleet.result.parameters.tobytes() == served[-1]
    assert get_age(fleet) > 400
    assert served[-1] in earlier_served

    # The loss stays high on the restored model, so the data caused the rise.
    fleet.train(60, training_loss=2.0, **DEVICES)
    assert get_age(fleet) < 150


@pytest.mark.parametrize("cause", ["training", "data"])
def test_rise_of_the_reported_loss_is_reversed_only_if_training_caused_it(cause):
    """The probes of `fedpace-3` need losses that depend on each job's base model."""
    fleet = create_cold_fleet(name="fedpace-3", untrained_start=False)
    optimum, served_losses, restored_versions = fleet.optimum, [], []
    for version in range(320):
        if version == 200 and cause == "training":
            fleet.optimum = optimum + 0.2 * create_random_weights(3)
        noise_loss = 0.08 if version >= 200 and cause == "data" else 0.04
        bases = np.array([fleet._models[-1 - min(age, version)] for age in MIXED_STALENESS])
        losses = np.square(bases - optimum).mean(axis=1) + noise_loss
        fleet.publish_version(training_loss=losses, **DEVICES)
        served = fleet.result.inference_parameters
        served_losses.append(np.square(served - optimum).mean() + 0.04)
        if not fleet.result.is_probe and fleet.result.parameters.tobytes() == served.tobytes():
            restored_versions.append(version)
    assert max(served_losses[200:]) < 1.01 * 0.04
    if cause == "training":
        assert len(restored_versions) >= 2 and 200 < restored_versions[0] < 260
        assert get_age(fleet) > 4 * 320
    else:
        assert not restored_versions and not is_model_held(fleet)
        assert get_age(fleet) <= 320


def test_rollback_replaces_the_model_that_the_guard_holds(name):
    fleet = QuadraticFleet(create_trained_weights(), create_trained_weights(), name=name)
    fleet.diverging_count, driver = 4, fleet.driver
    fleet.train(20, **DEVICES)
    driver.parameters = restored = np.ones(SIDE * SIDE, np.float32)
    driver.state = driver.policy.resume_state(driver.state, driver.build_context(1.0))
    fleet.optimum, fleet._models = restored, [restored] * 50
    fleet.train(5, **DEVICES)
    assert is_model_held(fleet)
    assert fleet.result.inference_parameters.tobytes() == restored.tobytes()


@pytest.mark.parametrize("name", ["fedpace-2"])
def test_result_has_same_bits_on_every_machine(name):
    """Published histories replay only while this digest holds: changed formulas need a new name."""
    fleet = create_cold_fleet(name=name)
    fleet.slow_shift, fleet.reports_loss = 0.3, True
    fleet.train(100, gap_seconds=100.0 + MIXED_STALENESS, **DEVICES)
    digest = hashlib.sha256(fleet.result.inference_parameters.tobytes()).hexdigest()
    assert digest[:16] == "d9de090b7435a1f1"


@pytest.mark.parametrize("name", ["fedpace-3"])
@pytest.mark.parametrize(
    ("untrained_start", "reports_loss", "expected"),
    [
        (True, True, "2fe3358916f85bee"),
        (False, True, "610ce1659b1c8f4b"),
        (False, False, "62d26fc7b27765ee"),
    ],
)
def test_every_version_has_same_bits_on_every_machine(
    name, untrained_start, reports_loss, expected
):
    """As above. It also covers the probes, and each choice of the served weights."""
    fleet = create_cold_fleet(name=name, untrained_start=untrained_start)
    fleet.slow_shift, fleet.reports_loss = 0.3, reports_loss
    digest, served = hashlib.sha256(), set()
    for version in range(300):
        devices = np.arange(10) + 10 * (version % 8)
        fleet.publish_version(gap_seconds=100.0 + MIXED_STALENESS, device_index=devices)
        served.add(inference := fleet.result.inference_parameters.tobytes())
        digest.update(fleet.result.parameters.tobytes() + inference)
    assert len(served) > 3
    assert digest.hexdigest()[:16] == expected


@pytest.mark.parametrize(
    ("device_count", "fault", "expected"),
    [
        (10, "divergence", "f8847ed48bb029e0"),
        (80, "divergence", "0f53cc2c2163cdac"),
        (80, "targets", "da5d73537ac306a8"),
    ],
)
def test_decisions_under_faults_have_same_bits_on_every_machine(device_count, fault, expected):
    """As above, for the statistics of the norms and of the median device's loss."""
    fleet = create_cold_fleet(name="fedpace-3", untrained_start=False)
    fleet.reports_loss, fleet.diverging_count = fault == "targets", int(fault == "divergence")
    digest = hashlib.sha256()
    for version in range(400):
        fleet.slow_shift = 5.0 * (version > 150) * fleet.reports_loss
        devices = np.roll(np.arange(10), version * fleet.diverging_count) + 10 * version
        fleet.publish_version(device_index=devices % device_count)
        for values in (fleet.driver.served, *map(fleet.driver.state.get, ("reports", "serving"))):
            digest.update(values.astype(np.float32).tobytes())
    assert digest.hexdigest()[:16] == expected
