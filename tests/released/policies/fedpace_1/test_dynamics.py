"""The terms that depend on the mix of delays, and the discount just after a restart."""

import numpy as np
from numpy.testing import assert_allclose

from fedpace.policy.averaging import MovingAverages
from fedpace.released.policies.fedpace_1.dynamics import compute_gains, update_transient_offset
from tests.policy.quadratic import create_trained_weights
from tests.released.policies.fedpace_1.fleet import QuadraticFleet, create_cold_fleet


def compute_last_offset(positions):
    state = {}
    for position in positions:
        averages = MovingAverages(state, 1.0)
        offset = update_transient_offset(averages, np.array([position], np.float32))
        state = averages.state
    return offset[0]


def test_transient_offset_opposes_sudden_step_but_not_constant_velocity():
    assert_allclose(compute_last_offset([0] * 50 + [1]), -(1 - 1 / 7) * (1 - 1 / 12), rtol=1e-5)
    assert abs(compute_last_offset(range(300))) < 1e-3


def test_only_uniformly_slow_fleet_is_pulled_toward_base_models():
    mixed, uniform = create_cold_fleet(), create_cold_fleet()
    mixed.train(400)
    uniform.train(400, np.arange(35, 45))
    mixed_gains, uniform_gains = (compute_gains(item.driver.state, 40) for item in (mixed, uniform))
    assert uniform_gains.transient == uniform_gains.momentum == 0
    assert min(mixed_gains.transient, mixed_gains.momentum) > 0.3
    assert mixed_gains.pull < 0.1 * uniform_gains.pull


def test_pretrained_model_has_no_extra_terms():
    fleet = QuadraticFleet(create_trained_weights(), create_trained_weights())
    fleet.train(50)
    assert compute_gains(fleet.driver.state, 10) == (0, 0, 0)


def test_stale_update_weighs_less_soon_after_restart():
    def measure_weight_ratio(schedule_age):
        fleet = create_cold_fleet()
        fleet.train(200)
        assert 190 < fleet.driver.state["schedule_age"] <= 200
        fleet.driver.state["schedule_age"] = np.array(schedule_age)
        fresh, stale = fleet.compute_weights([0, 32])
        return stale / fresh

    # Recency is 1/2 at an age of 0.33 * (70 + 30) = 33.
    assert_allclose(measure_weight_ratio(70.0) / measure_weight_ratio(1e6), 0.5, rtol=1e-4)
