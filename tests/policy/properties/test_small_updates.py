"""M1 and M2 for tensors whose updates are far smaller than the other tensors'."""

import numpy as np
import pytest

from tests.policy.driver import PolicyDriver
from tests.policy.properties.test_known_issues import expect_failure

_STALENESS = 8
_START = np.float32(np.random.default_rng(0).normal(size=32))


def train_model(compute_deltas, version_count, *, start=_START):
    """Return each version's training weights: two tensors of 16 values.

    `compute_deltas` maps a version, a base model and four rows of noise to four updates.
    """
    driver = PolicyDriver("fedpace-4", start, shapes=[(16,)] * 2, divergence_guard=False)
    generator, models = np.random.default_rng(1), [driver.parameters]
    for version in range(version_count):
        staleness = min(version, _STALENESS)
        deltas = compute_deltas(version, models[-1 - staleness], generator.normal(size=(4, 32)))
        devices = np.arange(4) + 4 * (version % 25)
        models.append(driver.apply_updates(deltas, staleness, device_index=devices).parameters)
    return np.array(models)


def train_second_tensor(compute_first_deltas, start=_START):
    def compute_deltas(version, base, noise):
        deltas = 0.1 * (0.5 * _START + 0.1 * noise - base)
        deltas[:, :16] = compute_first_deltas(base[:16], noise[:, :16])
        return deltas

    models = train_model(compute_deltas, 300, start=start)
    assert (models[-1] - 0.5 * _START)[16:].std() < 0.1
    return models


def train_sensitive_tensor():
    def compute_deltas(base, noise):
        errors = 1e4 * (base - _START[:16]) - 0.2 * noise
        return -1e-5 * errors / (1 + errors * errors)  # The gradient vanishes far from the optimum.

    return train_second_tensor(compute_deltas)


def train_distant_tensor():
    return train_second_tensor(lambda base, noise: 1e-4 * (1 + 0.1 * noise - base))


@pytest.mark.parametrize("decay", [1e-7, 1e-6, 1e-4])
def test_weight_decay_of_a_frozen_tensor_is_not_amplified(decay):
    models = train_second_tensor(lambda base, _: base * np.float32(1 - decay) - base)
    np.testing.assert_allclose(models[-1, :16], _START[:16], rtol=300 * decay)


def test_tensor_that_only_decays_gets_a_plain_step():
    models = train_second_tensor(lambda base, _: -1e-4 * base)
    assert (np.abs(models[-1] / _START - 0.996)[:16] < 0.002).all()


def test_values_of_one_magnitude_are_trained_to_shrink():
    def compute_deltas(version, base, noise):
        return np.repeat([1e-4, 0.1], 16) * (0.6 + 0.01 * noise - base)

    models = train_model(compute_deltas, 600, start=np.r_[np.ones(16), _START[16:]])
    assert np.abs(models[-1, :16] - 0.6).max() < 0.2


def test_equal_values_with_sign_updates_are_trained_to_shrink():
    def compute_deltas(version, base, noise):
        return np.repeat([1e-4, 0.01], 16) * np.sign(0.6 + 0.01 * noise - base)

    models = train_model(compute_deltas, 600, start=np.r_[np.ones(16), _START[16:]])
    assert np.abs(models[-1, :16] - 0.6).max() < 0.2


@pytest.mark.parametrize(
    "spread", [pytest.param(0, marks=expect_failure("it looks like slow training")), 0.01]
)
def test_weight_decay_of_equal_frozen_values_is_not_amplified(spread):
    start = np.r_[1 + spread * _START[:16], _START[16:]]
    models = train_second_tensor(lambda base, _: -1e-4 * base, start)
    assert (np.abs(models[-1] / start - 0.996)[:16] < 0.002).all()


def test_no_model_suits_both_a_decayed_tensor_and_a_trained_one():
    """A frozen tensor of ones with weight decay sends the updates of one whose optimum is 0.

    Neither fleet reports losses. M3 bounds the loss of the first, and M2 that of the second.
    """
    driver = PolicyDriver("fedbuff", np.ones(16))
    for _ in range(1000):
        driver.apply_updates([-1e-4 * driver.parameters] * 4)
    values = np.linspace(0, 1, 1001)
    is_frozen_loss_kept = np.square(values - 1) + 0.01 <= 1.05 * 0.01
    is_trained_loss_reached = np.square(values) <= 1.02 * np.square(driver.parameters).mean()
    assert is_frozen_loss_kept.any() and is_trained_loss_reached.any()
    assert not (is_frozen_loss_kept & is_trained_loss_reached).any()


def test_rounding_errors_of_a_frozen_tensor_are_not_amplified():
    models = train_second_tensor(lambda base, _: np.nextafter(base, np.float32(np.inf)) - base)
    np.testing.assert_allclose(models[-1, :16], _START[:16], rtol=1e-4)


def test_tensor_with_a_low_learning_rate_stays_at_its_narrow_optimum():
    assert np.abs(train_sensitive_tensor() - _START)[:, :16].max() < 1e-4


def test_tensor_with_small_updates_reaches_a_distant_optimum():
    models = train_distant_tensor()
    assert (models[-1, :16] - 1).std() < 0.9 * _START[:16].std()


def test_constant_error_of_a_frozen_tensor_is_not_amplified():
    models = train_second_tensor(lambda base, _: 1e-5 * _START[16:])
    assert (models[-1] - _START)[:16].std() < 300 * 1e-5
