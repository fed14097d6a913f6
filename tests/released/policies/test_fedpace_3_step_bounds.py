"""The lower and upper bounds on the step of `fedpace-3`, and tensors that only decay."""

import hashlib

import numpy as np
import pytest

from tests.policy.driver import PolicyDriver
from tests.policy.properties.test_known_issues import expect_failure

_STALENESS = 8
_START = np.float32(np.random.default_rng(0).normal(size=32))


@pytest.fixture
def name():
    return "fedpace-3"


def train_model(
    compute_deltas, version_count, *, name="fedpace-3", select_devices=None, start=_START, **options
):
    """Return each version's training weights: two tensors of 16 values.

    `compute_deltas` maps a version, a base model and four rows of noise to four updates.
    """
    driver = PolicyDriver(name, start, shapes=[(16,)] * 2, divergence_guard=False, **options)
    generator, models = np.random.default_rng(1), [driver.parameters]
    for version in range(version_count):
        staleness = min(version, _STALENESS)
        deltas = compute_deltas(version, models[-1 - staleness], generator.normal(size=(4, 32)))
        devices = select_devices(version) if select_devices else np.arange(4) + 4 * (version % 25)
        models.append(driver.apply_updates(deltas, staleness, device_index=devices).parameters)
    return np.array(models)


def train_second_tensor(compute_first_deltas, start=_START):
    def compute_deltas(version, base, noise):
        deltas = 0.1 * (0.5 * _START + 0.1 * noise - base)
        deltas[:, :16] = compute_first_deltas(base[:16], noise[:, :16])
        return deltas

    models = train_model(compute_deltas, 300, start=start, untrained_start=True)
    assert (models[-1] - 0.5 * _START)[16:].std() < 0.1
    return models


def train_sensitive_tensor():
    def compute_deltas(base, noise):
        errors = 1e4 * (base - _START[:16]) - 0.2 * noise
        return -1e-5 * errors / (1 + errors * errors)  # The gradient vanishes far from the optimum.

    return train_second_tensor(compute_deltas)


def train_distant_tensor():
    return train_second_tensor(lambda base, noise: 1e-4 * (1 + 0.1 * noise - base))


def follow_late_drift(version_count=260, **options):
    def compute_deltas(version, base, noise):
        return 0.01 * (_START * (version > 220) + 1e-4 * noise - base)

    return train_model(compute_deltas, version_count, start=0 * _START, **options)


def train_on_part_of_fleet(**options):
    """Five devices overfit slowly, until only two of them remain, whose updates agree."""

    def compute_deltas(version, base, noise):
        return 1e-4 * (noise + 0.9 * (version > 400))

    def select_devices(version):
        return (np.arange(4) + version) % (2 if version > 400 else 5)

    return train_model(compute_deltas, 1500, select_devices=select_devices, **options)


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


@expect_failure("it looks like slow training")
@pytest.mark.parametrize("spread", [0, 0.01])
def test_weight_decay_of_equal_frozen_values_is_not_amplified(spread):
    start = np.r_[1 + spread * _START[:16], _START[16:]]
    models = train_second_tensor(lambda base, _: -1e-4 * base, start)
    assert (np.abs(models[-1] / start - 0.996)[:16] < 0.002).all()


def test_rounding_errors_of_a_frozen_tensor_are_not_amplified():
    models = train_second_tensor(lambda base, _: np.nextafter(base, np.float32(np.inf)) - base)
    np.testing.assert_allclose(models[-1, :16], _START[:16], rtol=1e-4)


def test_tensor_with_a_low_learning_rate_stays_at_its_narrow_optimum():
    assert np.abs(train_sensitive_tensor() - _START)[:, :16].max() < 1e-4


def test_tensor_with_small_updates_reaches_a_distant_optimum():
    models = train_distant_tensor()
    assert (models[-1, :16] - 1).std() < 0.9 * _START[:16].std()


@expect_failure("a constant small update looks like a small gradient, so its step grows")
def test_constant_error_of_a_frozen_tensor_is_not_amplified():
    models = train_second_tensor(lambda base, _: 1e-5 * _START[16:])
    assert (models[-1] - _START)[:16].std() < 300 * 1e-5


def test_least_step_follows_a_low_learning_rate(name):
    default, low = (
        follow_late_drift(name=name, learning_rate=rate)[-1].std() for rate in (0.1, 0.001)
    )
    assert 0 < low < 0.05 * default


def test_least_step_grows_while_small_jobs_keep_agreeing(name):
    errors = (follow_late_drift(400, name=name) - _START).std(axis=1)
    assert errors[-1] < 0.67 * errors[0]


def test_least_step_ignores_the_agreement_of_a_part_of_a_small_fleet():
    models = train_on_part_of_fleet()
    # The bound would be 1 / (1 + _STALENESS) of the mean update.
    assert (models[-1] - models[-101]).mean() < 0.3 * 100 * 0.9e-4 / (1 + _STALENESS)


@pytest.mark.parametrize(
    ("train", "expected"),
    [
        (lambda: follow_late_drift(600), "4e30c04a406522fa"),
        (lambda: follow_late_drift(learning_rate=0.01), "f90d5bba93d0a149"),
        (train_on_part_of_fleet, "dde50dbaf0be792c"),
        (train_distant_tensor, "c099751901260b03"),
        (train_sensitive_tensor, "0a01567c4555a2f7"),
        (lambda: train_second_tensor(lambda base, _: -1e-4 * base), "c75b64a2b7d3c9cf"),
    ],
    ids=["floor", "low_rate", "part_of_fleet", "growing_ceiling", "ceiling", "decay"],
)
def test_bounded_steps_have_same_bits_on_every_machine(train, expected):
    """Published histories replay only while these digests hold."""
    assert hashlib.sha256(train().tobytes()).hexdigest()[:16] == expected
