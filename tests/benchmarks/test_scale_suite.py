"""The native trainer and the scoring of the policy benchmark's scale suite."""

import shutil

import numpy as np
import pytest

from benchmarks.policy.scale import comparison
from benchmarks.policy.scale.data import Sample
from benchmarks.policy.scale.graph import Graph
from benchmarks.policy.scale.task import PROBLEMS
from benchmarks.policy.scale.trainer import Trainer
from fedpace.simulation.comparison.metrics import Horizon


@pytest.mark.skipif(not shutil.which("gcc"), reason="gcc is not installed")
def test_gradients_match_finite_differences(tmp_path, monkeypatch):
    monkeypatch.setenv("FEDPACE_SCALE_CACHE", str(tmp_path))
    for name, problem in PROBLEMS.items():
        rows = problem.generate_rows(Sample(np.random.default_rng(0), 0, 1, 20))[0]
        graph = Graph(rows.shape[-1], seed=0)
        problem.build_loss(graph)
        trainer = Trainer(problem, graph)
        weights = np.concatenate([tensor.ravel() for tensor in graph.tensors])
        gradient = trainer.compute_gradient(weights, rows)
        change = 0.003 * gradient / np.linalg.norm(gradient)
        upper, lower = (trainer.compute_loss(weights + sign * change, rows) for sign in (1, -1))
        assert (upper - lower) / 2 == pytest.approx(gradient @ change, rel=0.02), name


@pytest.mark.parametrize("ratio", [3, 0.5])
def test_speedup_is_the_ratio_of_the_times_also_after_a_miss(ratio):
    samples, horizon = np.arange(161), Horizon("", 0, 6 * 3600, 7200)
    actual = comparison.compute_speedup(1 / (1 + ratio * samples), 1 / (1 + samples), horizon)
    assert actual == pytest.approx(ratio)


@pytest.mark.parametrize(("ratio", "expected"), [(4, 0.75), (0.5, 4)])
def test_target_job_ratio_counts_the_jobs_until_each_side_reaches_the_target(ratio, expected):
    """The run starts three times the baseline's 360 jobs per sample."""
    samples = np.arange(161)
    run = {"losses": 1 / (1 + ratio * samples), "started_counts": 1080 * samples}
    baseline = {"losses": 1 / (1 + samples), "job_count": 360 * 160}
    assert comparison.compute_target_job_ratio(run, baseline) == pytest.approx(expected)
