"""Without validation, a jump of the served weights' loss raises the annealed rate again."""

import numpy as np

from fedpace.policy.parts import load_part, store_part
from fedpace.released.policies.fedpace_3.rate import RateState
from tests.policy.driver import PolicyDriver

_START, _SHIFT = np.random.default_rng(0).normal(size=(2, 16))
_AGE, _DEVICE_COUNT, _UPDATE_COUNT, _STALENESS = 10_000, 32, 16, 4


def train_with_drift(*, shift_size=0.0, loss_factors=1.0):
    """Return the served weights' squared error and the schedule's age, after a late change.

    The updates are too noisy for their agreement to show it. `loss_factors` are by device.
    """
    driver = PolicyDriver("fedpace-3", _START, shapes=[(4, 4)], admitted_delay_seconds=20)
    generator, models = np.random.default_rng(1), [driver.parameters]
    optimum, factors = _START, np.ones(_DEVICE_COUNT)
    for version in range(300):
        if version == 30:
            rate = load_part(driver.state, "rate", RateState)._replace(age=_AGE)
            driver.state |= store_part("rate", rate)
        if version == 200:
            optimum, factors = _START + shift_size * _SHIFT, factors * loss_factors
        staleness = min(version, _STALENESS)
        errors = optimum - models[-1 - staleness]
        devices = generator.choice(_DEVICE_COUNT, _UPDATE_COUNT, replace=False)
        deltas = 0.01 * (errors + 8 * generator.normal(size=(_UPDATE_COUNT, len(errors))))
        losses = (np.square(errors).mean() + 0.5) * factors[devices]
        result = driver.apply_updates(deltas, staleness, device_index=devices, training_loss=losses)
        models.append(result.parameters)
    return np.square(driver.served - optimum).mean(), load_part(driver.state, "rate", RateState).age


def test_annealed_model_follows_a_sudden_drift():
    error, age = train_with_drift(shift_size=2.0)
    assert error < 0.6  # The annealed rate leaves 1.03.
    assert age < _AGE / 4


def test_higher_losses_of_a_minority_do_not_raise_the_rate():
    factors = np.where(np.arange(_DEVICE_COUNT) < _DEVICE_COUNT / 4, 20, 1)
    assert train_with_drift(shift_size=0.5, loss_factors=factors)[1] > _AGE


def test_higher_losses_that_training_cannot_lower_do_not_raise_the_rate():
    assert train_with_drift(loss_factors=20)[1] > _AGE
