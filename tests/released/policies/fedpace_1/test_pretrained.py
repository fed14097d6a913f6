"""The policy of format 1 must not damage its starting model, and must still improve it."""

import numpy as np
import pytest

from fedpace.policy.interface import StepContext
from fedpace.released.policies.fedpace_1.divergence import Guard
from fedpace.released.policies.fedpace_1.initialization import detect_untrained
from fedpace.released.policies.fedpace_1.policy import LegacyPolicy
from tests.policy.quadratic import SIDE, create_random_weights, create_trained_weights
from tests.released.policies.fedpace_1.fleet import QuadraticFleet


def create_layers(initializer):
    generator, shapes = np.random.default_rng(0), [(48, 32), (48,), (16, 48), (16,)]
    if initializer == "pytorch":
        bounds = [32**-0.5, 32**-0.5, 48**-0.5, 48**-0.5]
        return [
            generator.uniform(-bound, bound, shape)
            for bound, shape in zip(bounds, shapes, strict=True)
        ]
    return [generator.normal(0, 0.15, shape) * (len(shape) > 1) for shape in shapes]


def create_context(tensors, version=0):
    parameters = np.concatenate([tensor.ravel() for tensor in tensors], dtype=np.float32)
    return StepContext(version, 1.0, 1000, tuple(tensor.shape for tensor in tensors), parameters)


@pytest.mark.parametrize("initializer", ["pytorch", "zero_bias"])
def test_initialized_model_is_untrained_until_small_change(initializer):
    tensors, generator = create_layers(initializer), np.random.default_rng(1)
    assert detect_untrained(create_context(tensors))
    changed = [tensor + generator.normal(0, 0.002, tensor.shape) for tensor in tensors]
    assert not detect_untrained(create_context(changed))


def test_trained_layer_under_new_head_is_not_untrained():
    tensors = create_layers("zero_bias")
    tensors[0] += np.outer(tensors[0][:, 0], tensors[0][0]) / 0.15
    assert not detect_untrained(create_context(tensors))


def test_thin_model_with_zero_bias_is_not_untrained():
    assert not detect_untrained(create_context([np.sin(np.arange(96.0))[None], np.zeros(1)]))


@pytest.mark.parametrize(("version", "expected"), [(0, True), (7, False)])
def test_untrained_start_does_not_apply_after_rollback(version, expected):
    context = create_context([create_trained_weights().reshape(SIDE, SIDE)], version)
    state = LegacyPolicy(untrained_start=True).initialize_state(context)
    assert state["is_untrained"] == expected


def test_pretrained_model_is_kept_until_drift_and_then_follows_it():
    fleet = QuadraticFleet(create_trained_weights(), create_trained_weights())
    training_errors, _ = fleet.train(300)
    assert training_errors.max() < 0.002
    fleet.optimum = fleet.optimum + create_random_weights(3)
    assert fleet.train(200)[1, -1] < 0.1


def test_inference_weights_follow_drift_too_small_for_norm_jump():
    fleet = QuadraticFleet(create_trained_weights(), create_trained_weights())
    fleet.train(100)
    fleet.optimum = fleet.optimum + 0.15 * create_random_weights(3)
    assert fleet.train(150)[1, -1] < 0.05
    assert fleet.driver.state["scheduled_rate"] == 0


def test_pretrained_model_far_from_optimum_improves():
    fleet = QuadraticFleet(create_trained_weights(), create_random_weights(0))
    assert fleet.train(300)[1, -1] < 0.2


def test_fast_devices_alone_barely_move_model():
    """They agree strongly, but slower devices with other data may be about to report."""
    fleet = QuadraticFleet(create_trained_weights(), create_random_weights(0))
    fleet.train(200, np.zeros(10, int), gap_seconds=300.0)
    assert np.abs(fleet.result.parameters - create_trained_weights()).mean() < 0.03


def create_diverging_fleet(optimum, *, reports_loss, **options):
    fleet = QuadraticFleet(create_trained_weights(), optimum, **options)
    fleet.diverging_count, fleet.reports_loss = 2, reports_loss
    return fleet


def test_diverging_jobs_damage_model_without_guard():
    optimum = create_trained_weights() + 0.2 * create_random_weights(3)
    fleet = create_diverging_fleet(optimum, reports_loss=True, divergence_guard=False)
    fleet.diverging_count = 4
    errors = fleet.train(700)[1]
    assert errors.max() > 2 * errors[0]
    assert not fleet.result.pace.is_model_held


@pytest.mark.parametrize("reports_loss", [True, False])
def test_model_is_held_while_jobs_diverge_and_improves_afterwards(reports_loss):
    optimum = create_trained_weights() + 0.2 * create_random_weights(3)
    fleet = create_diverging_fleet(optimum, reports_loss=reports_loss)
    fleet.diverging_count = 4
    training_errors, inference_errors = fleet.train(1000)
    assert inference_errors.max() ** 2 < 1.01 * inference_errors[0] ** 2
    assert training_errors.max() ** 2 < 1.5 * inference_errors[0] ** 2
    assert fleet.result.pace.is_model_held
    assert np.array_equal(fleet.result.parameters, fleet.result.inference_parameters)

    fleet.diverging_count = 0
    assert fleet.train(600)[1, -1] < 0.3 * inference_errors[0]
    assert not fleet.result.pace.is_model_held


@pytest.mark.parametrize("reports_loss", [True, False])
def test_only_falling_losses_release_held_model(reports_loss):
    fleet = create_diverging_fleet(create_random_weights(0), reports_loss=reports_loss)
    fleet.divergence_sign = 1
    errors = fleet.train(1200)[1]
    assert errors[-1] < 0.5 * errors[0] if reports_loss else errors[-1] > 0.99 * errors[0]


def test_drift_releases_held_model():
    fleet = create_diverging_fleet(create_trained_weights(), reports_loss=False)
    fleet.train(300)
    assert fleet.result.pace.is_model_held
    fleet.optimum = fleet.optimum + create_random_weights(3)
    assert fleet.train(300)[1, -1] < 0.3


def test_rising_losses_release_held_model_without_norm_jump():
    optimum = create_trained_weights() + 0.2 * create_random_weights(3)
    fleet = create_diverging_fleet(optimum, reports_loss=True)
    fleet.diverging_count = 4
    fleet.train(1000)
    assert fleet.driver.state["guard"] == Guard.FAILED
    # The loss triples, so the norms grow by less than the factor of 1.8 that would show drift.
    fleet.optimum = optimum + 0.4 * create_random_weights(4)
    fleet.train(400)
    assert fleet.driver.state["guard"] == Guard.OUTDATED
    assert not fleet.result.pace.is_model_held
