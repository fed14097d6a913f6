import math

import numpy as np
import pytest

from benchmarks.policy.suite import households
from benchmarks.policy.suite.catalog import list_cases
from benchmarks.policy.suite.task import VALIDATION_ROW_COUNT
from fedpace.simulation.tasks.interface import TrainingJob

CASES = [
    pytest.param(
        case,
        id=case.name,
        marks=[pytest.mark.external] if case.family == "torch" else [],
    )
    for case in list_cases("development", includes_skipped=True)
]
# Numbered, so that a test report does not reveal the families.
CASES += [
    pytest.param(case, id=f"held_out-{index}") for index, case in enumerate(list_cases("held_out"))
]


@pytest.fixture(scope="module", autouse=True)
def generate_households(tmp_path_factory):
    """These tests check the models' arithmetic, for which any readings do."""
    path = tmp_path_factory.mktemp("households") / "households.csv"
    rows = np.random.default_rng(0).gamma(2, 0.1, (7 * 100, 2 + 672))
    np.savetxt(path, rows, "%.3f", ",", header="household,week,readings")
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv(households.PATH_VARIABLE, str(path))
        yield


def create_task(case, **options):
    """Return the task without pretraining, and weights at which no gradient vanishes."""
    task = case.create_task(start="cold", **options)
    noise = np.random.default_rng(0).normal(0, 0.05, task.schema.size)
    return task, (task.create_weights() + noise).astype(np.float32)


def create_jobs(weights, count):
    return [TrainingJob(weights, index, index % 3, seed=7 * index) for index in range(count)]


@pytest.mark.parametrize("case", CASES)
def test_gradient_matches_central_difference(case):
    task, weights = create_task(case)
    devices = [task.get_device_rows(job) for job in create_jobs(weights, 2)]
    inputs, targets = (
        np.array([rows[:6] for rows in column]) for column in zip(*devices, strict=True)
    )
    inputs = inputs.astype(np.float64)
    generator = np.random.default_rng(1)
    points = weights + generator.normal(0, 0.01, (2, len(weights)))
    row_weights = generator.random((2, 6))

    def compute_gradients(values):
        return task.model.compute_gradients(values.copy(), inputs, targets, row_weights, "fleet")

    gradients = compute_gradients(points)[1]
    direction = generator.standard_normal(points.shape)
    if case.family == "adapter":  # The frozen backbone has no gradient.
        direction *= gradients != 0
    above, below = (compute_gradients(points + step * direction)[0] for step in (1e-7, -1e-7))
    expected = ((above - below) * row_weights).sum(1) / 2e-7
    assert np.abs(expected).min() > 0
    np.testing.assert_allclose((gradients * direction).sum(1), expected, rtol=1e-4)


@pytest.mark.parametrize("case", CASES)
def test_results_do_not_depend_on_the_grouping_of_jobs(case):
    task, weights = create_task(case)
    jobs = create_jobs(weights, 5)
    for job, update, loss in zip(jobs, task.train(jobs), task.validate(jobs), strict=True):
        (expected,) = task.train([job])
        assert update.delta.dtype == np.float32 and update.delta.any()
        assert update.sample_count == expected.sample_count
        np.testing.assert_allclose(update.delta, expected.delta, rtol=1e-4, atol=1e-6)
        assert task.validate([job]) == pytest.approx([loss])


def test_training_never_reads_validation_rows():
    task, weights = create_task(list_cases(pattern="mlp-1")[0])
    jobs = [TrainingJob(weights, 0, 0, seed) for seed in range(200)]
    task.get_device_rows(jobs[0])[0][:VALIDATION_ROW_COUNT] = np.nan
    assert all(np.isfinite(update.delta).all() for update in task.train(jobs))
    assert math.isnan(task.validate(jobs[:1])[0])


def test_unreported_loss_is_not_a_number():
    task, weights = create_task(list_cases(pattern="mlp-1")[0], reports_loss=False)
    assert math.isnan(task.train(create_jobs(weights, 1))[0].training_loss)


def test_work_fraction_shortens_only_its_own_job():
    task, weights = create_task(list_cases(pattern="mlp-3")[0])  # Five steps of 16 rows.
    whole = create_jobs(weights, 1)[0]
    partial = whole._replace(work_fraction=0.3)
    updates = task.train([whole, partial])
    assert [update.sample_count for update in updates] == [80, 24]
    for job, update in zip((whole, partial), updates, strict=True):
        np.testing.assert_allclose(update.delta, task.train([job])[0].delta, atol=1e-6)
    assert not np.allclose(updates[0].delta, updates[1].delta, atol=1e-3)
