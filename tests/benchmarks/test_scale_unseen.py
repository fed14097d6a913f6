"""The problems, fleets and fixed reporting of the policy benchmark's part `scale_unseen`."""

import shutil
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from benchmarks.policy.features import Features, Reporting, Scheduling
from benchmarks.policy.scale import comparison, unseen
from benchmarks.policy.scale.cases import list_cases
from benchmarks.policy.scale.data import CLASSES, Sample
from benchmarks.policy.scale.graph import Graph
from benchmarks.policy.scale.trainer import Trainer

requires_gcc = pytest.mark.skipif(not shutil.which("gcc"), reason="gcc is not installed")


@pytest.fixture(autouse=True)
def use_temporary_cache(tmp_path, monkeypatch):
    monkeypatch.setenv("FEDPACE_SCALE_CACHE", str(tmp_path))


def build_model(problem, row_count):
    rows = problem.generate_rows(Sample(np.random.default_rng(0), 0, 1, row_count))[0]
    graph = Graph(rows.shape[-1], seed=0)
    problem.build_loss(graph)
    weights = np.concatenate([tensor.ravel() for tensor in graph.tensors])
    return graph, Trainer(problem, graph), weights, rows.astype(np.float16, order="C")


@requires_gcc
@pytest.mark.parametrize("name", unseen.PROBLEMS)
def test_gradient_of_each_matrix_matches_finite_differences(name):
    graph, trainer, weights, rows = build_model(unseen.PROBLEMS[name], 64)
    # A layer that starts at zero would block the gradient of the layers before it.
    weights += 0.03 * np.random.default_rng(1).standard_normal(len(weights), np.float32)
    gradient, stop = trainer.compute_gradient(weights, rows), 0
    assert 10_000 <= len(weights) <= 50_000
    for index, tensor in enumerate(graph.tensors):
        start, stop = stop, stop + tensor.size
        if tensor.ndim < 2:
            continue
        norm, change = np.linalg.norm(gradient[start:stop]), np.zeros_like(weights)
        change[start:stop] = 0.005 * gradient[start:stop] / norm
        upper, lower = (trainer.compute_loss(weights + sign * change, rows) for sign in (1, -1))
        assert (upper - lower) / 0.01 == pytest.approx(norm, rel=0.02), index


@requires_gcc
@pytest.mark.parametrize(("first_row", "expected_indexes"), [(0, [0, 1, 2]), (4, [4, 0, 1])])
def test_job_cycles_through_row_count_rows(first_row, expected_indexes):
    problem = unseen.PROBLEMS["solar_quantiles"]._replace(batch_size=3, row_count=5)
    _, trainer, weights, rows = build_model(problem, 64)
    updates, _ = trainer.train_jobs(
        np.array([[weights.ctypes.data, rows.ctypes.data, first_row, 1]])
    )
    expected = -problem.local_rate * trainer.compute_gradient(weights, rows[expected_indexes])
    np.testing.assert_allclose(updates[0], expected, atol=1e-6)


@pytest.mark.parametrize("name", unseen.PROBLEMS)
def test_rows_of_every_class_are_finite_in_half_precision(name):
    for class_index in range(len(CLASSES)):
        sample = Sample(np.random.default_rng(class_index), class_index, 30, 20)
        rows = unseen.PROBLEMS[name].generate_rows(sample)
        assert rows.shape[:2] == (30, 20)
        assert np.isfinite(rows.astype(np.float16)).all()


def test_regional_outage_disconnects_15000_online_devices_for_six_hours():
    (case,) = list_cases("scale_unseen", "regional_outage")
    scenario = case.create_scenario(seed=0)
    (outage,) = scenario.outages
    online_count = scenario.device_count * (1 - scenario.cohorts[0].offline_share)
    assert outage.share * online_count == pytest.approx(15_000, rel=0.01)
    assert outage.duration_seconds == 6 * 3600


def test_case_with_fixed_reporting_runs_only_with_that_reporting(monkeypatch):
    ratios = {Reporting.VALIDATION: 4, Reporting.LOSS: 2, Reporting.NOTHING: 1}
    cases, calls = list_cases("scale_unseen"), []

    def create_run(ratio):
        counts = {"started_counts": range(0, 57_601, 360)}
        losses = (1 / (1 + ratio * np.arange(161))).tolist()
        return {"losses": losses, "worst_class_loss": 1, "job_count": 57_600} | counts

    def run_policy(case, seed, reporting, features):
        calls.append((case, reporting))
        return create_run(ratios[reporting])

    monkeypatch.setattr(comparison, "run_policy", run_policy)
    monkeypatch.setattr(comparison, "load_baselines", lambda _, keys: [create_run(1)] * len(keys))
    with ThreadPoolExecutor(1) as executor:
        features = Features(Scheduling.NEITHER, ())
        summary = comparison.compare_cases(executor, cases, [1], list(Reporting), features)
    assert sorted(calls) == sorted((case, case.reporting) for case in cases)
    speedups = {name: figures["speedup"] for name, figures in summary.items()}
    assert speedups == pytest.approx({"validation": 4, "loss": 2, "nothing": 1, "overall": 2})
