"""The check of a training fleet fails on each kind of wrong model."""

import numpy as np
import pytest

from tests.faults.checks.evidence import Evidence
from tests.faults.checks.learning import check_served_models
from tests.faults.example_history import create_history
from tests.faults.history import History, Request, Response
from tests.faults.recording import task

_INITIAL_WEIGHTS = np.concatenate([np.zeros(task.TRAINED_COUNT, "<f4"), task.CONSTANTS])


def train_weights(step_count: int) -> task.Weights:
    weights = _INITIAL_WEIGHTS.copy()
    for seed in range(step_count):
        delta = task.compute_delta(weights, task.draw_target(str(seed), seed), is_faulty=False)
        weights[: task.TRAINED_COUNT] += delta[: task.TRAINED_COUNT]
    return weights


def create_served_history(models: list[task.Weights]) -> History:
    """Each of `models` is served under its index. Version 4 is a rollback."""
    history = create_history()
    history.requests = [
        Request(kind, 0, version, version, "a", version, 200, response)
        for version, weights in enumerate(models)
        for kind, response in (
            ("check_in", Response(inference_version=version, inference_digest=str(version))),
            ("digest_download", Response(digest=str(version), weights=weights.tobytes())),
        )
    ]
    return history


@pytest.mark.parametrize(
    ("step_counts", "message"),
    [
        ([0, 100, 200, 600, 100, 200], ""),
        ([0, 100, 600, 200], "over 5% above"),
        ([0, 100, 200, 600, 200, 100], "over 5% above"),
        ([0, 10], "TARGET_LOSS"),
        ([], "TARGET_LOSS"),
    ],
)
def test_served_loss_must_fall_and_rise_only_in_a_rollback(
    step_counts: list[int], message: str
) -> None:
    history = create_served_history(list(map(train_weights, step_counts)))
    violations = check_served_models(Evidence(history)).violations
    assert [message in item for item in violations] == [True] * bool(message)


def test_constant_must_keep_the_sign_of_zero() -> None:
    history = create_served_history([_INITIAL_WEIGHTS, train_weights(600) + np.float32(0)])
    [violation] = check_served_models(Evidence(history)).violations
    assert "changed without an update" in violation


def test_fleet_loss_is_the_mean_of_the_reported_losses() -> None:
    weights = train_weights(600)
    losses = [task.compute_loss(weights, task.draw_target(str(i), i)) for i in range(1000, 3000)]
    assert np.mean(losses) == pytest.approx(task.compute_fleet_loss(weights), rel=0.02)
