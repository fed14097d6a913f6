"""A sudden drift that the losses show, but the updates are too noisy for."""

import functools

import numpy as np
import pytest

from tests.policy.driver import PolicyDriver

_START, _SHIFT = np.random.default_rng(0).normal(size=(2, 16))
_DRIFT_VERSION, _VERSION_COUNT, _LOWEST_LOSS = 200, 1700, 0.5


@functools.cache
def compute_squared_errors(name):
    """Return that of the inference weights, for each version after the drift."""
    options = {} if name == "fedbuff" else {"admitted_delay_seconds": 20}
    driver = PolicyDriver(name, _START, shapes=[(4, 4)], **options)
    generator, models, squared_errors = np.random.default_rng(1), [driver.parameters], []
    for version in range(_VERSION_COUNT):
        optimum, staleness = _START + 2 * _SHIFT * (version >= _DRIFT_VERSION), min(version, 4)
        errors = optimum - models[-1 - staleness]
        devices = generator.choice(32, 16, replace=False)
        deltas = 0.01 * (errors + 8 * generator.normal(size=(16, len(errors))))
        losses = np.full(16, np.square(errors).mean() + _LOWEST_LOSS)
        result = driver.apply_updates(deltas, staleness, device_index=devices, training_loss=losses)
        models.append(result.parameters)
        weights = result.parameters if name == "fedbuff" else driver.served
        squared_errors.append(np.square(weights - optimum).mean())
    return squared_errors[_DRIFT_VERSION:]


_NO_RESTART = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="only the updates can lower the model's age"
)


@pytest.mark.parametrize("version_count", [pytest.param(100, marks=_NO_RESTART), 1500])
def test_loss_after_a_sudden_drift_is_that_of_fedbuff(version_count):
    expected, actual = (
        compute_squared_errors(name)[version_count - 1] + _LOWEST_LOSS
        for name in ("fedbuff", "fedpace-4")
    )
    assert actual <= 1.02 * expected
