"""M3: the served model does not get materially worse."""

import numpy as np
import pytest

from benchmarks.policy.suite.catalog import list_cases
from fedpace.files.toml_files import apply_assignments
from fedpace.ledger.settings import Settings
from fedpace.model.schema import TensorSpec
from fedpace.simulation.scenario import Drift, Interruption
from tests.policy.properties.fleets import HOUR, PLAIN_FEDBUFF, create_cohort, simulate_fleet
from tests.policy.properties.quadratic_task import QuadraticTask, draw_tensors, for_each_seed

_MAX_RISE = {"validation": 1.02, "loss": 1.05, "nothing": 1.05}


def create_network_task(name, reporting):
    """Return a pretrained network of the benchmark, and the settings for `reporting`."""
    (case,) = list_cases(pattern=name, includes_skipped=True)
    if case.skip_reason:
        pytest.skip(case.skip_reason)
    assignments = [] if reporting == "validation" else ['validation.mode="off"']
    task = case.create_task(reports_loss=reporting != "nothing")
    return task, apply_assignments(Settings(), assignments)


@for_each_seed
def test_start_near_the_optimum_is_kept(seed, reporting):
    task = QuadraticTask(seed, reporting, scale=1.0, distance=0.003, noise=0.01)
    losses = simulate_fleet(task, seed, 4, evaluation_interval_seconds=60).get_losses()
    assert losses.max() <= _MAX_RISE[reporting] * losses[0]


@pytest.mark.parametrize(
    ("name", "reporting"),
    [("recurrent-3", "nothing"), ("residual-4", "loss"), ("torch-1", "validation")],
)
def test_pretrained_network_improves_without_a_rise(name, reporting):
    task, settings = create_network_task(name, reporting)
    losses = simulate_fleet(task, 0, 6, coordinator=settings).get_losses()
    assert losses.max() <= _MAX_RISE[reporting] * losses[0]
    assert losses[-1] < losses[0]


@pytest.mark.parametrize(
    ("name", "reporting"),
    [("convolutional-4", "nothing"), ("residual-4", "loss"), ("mlp-5", "validation")],
)
def test_five_devices_do_no_more_damage_than_under_fedbuff(name, reporting):
    task, settings = create_network_task(name, reporting)
    fleet = {
        "device_count": 5,
        "cohorts": (create_cohort(interval_seconds=1800),),
        "evaluation_interval_seconds": 2 * HOUR,
    }
    expected, actual = (
        simulate_fleet(task, 0, 60, coordinator=item, **fleet).get_losses()
        for item in (apply_assignments(PLAIN_FEDBUFF, ['validation.mode="off"']), settings)
    )
    assert actual.max() <= _MAX_RISE[reporting] * expected.max()


@for_each_seed
def test_burst_of_stale_updates_does_no_harm(seed, reporting):
    outage = Interruption(0.25 * HOUR, 2.75 * HOUR, share=0.85, reconnect_seconds=30)
    result = simulate_fleet(
        QuadraticTask(seed, reporting),
        seed,
        3.5,
        device_count=200,
        outages=(outage,),
        evaluation_interval_seconds=60,
    )
    losses = result.get_losses()[result.get_times() >= 3 * HOUR]
    assert losses.max() <= 1.05 * losses[0]


@pytest.mark.parametrize(
    ("seed", "reporting", "faulty_tenths"),
    [(0, "validation", 3), (1, "loss", 3), (2, "nothing", 1)],
)
def test_uploads_of_weights_instead_of_deltas_do_no_harm(seed, reporting, faulty_tenths):
    """The firmware bug starts at hour 4."""

    def add_weights(job, delta):
        is_faulty = job.drift and job.device_index % 10 < faulty_tenths
        return delta + job.weights if is_faulty else delta

    task = QuadraticTask(seed, reporting, distance=0.3, noise=0.01, change_delta=add_weights)
    result = simulate_fleet(task, seed, 7, drifts=(Drift(4 * HOUR, 1),))
    losses = result.get_losses()
    healthy_loss, *later_losses = losses[result.get_times() >= 4 * HOUR]
    assert healthy_loss < 0.5 * losses[0]
    assert max(later_losses) <= 1.05 * healthy_loss


@for_each_seed
def test_one_outlier_does_not_overwrite_statistics(seed, reporting):
    """Among five devices, many updates are alone in their version."""
    outliers, statistics = [], []

    def scale_once(job, delta):
        if job.drift and not outliers:
            outliers.append(job)
            return 1000 * delta
        return delta

    tensors = [
        *draw_tensors(seed),
        TensorSpec("norm.running_mean", (6,), "statistic"),
        TensorSpec("norm.running_var", (6,), "variance"),
    ]
    task = QuadraticTask(seed, reporting, tensors=tensors, distance=0.1, change_delta=scale_once)
    is_statistic = task.schema.get_mask("statistic", "variance")
    task.start[is_statistic] = task.optimum[is_statistic] = np.repeat([0, 1], 6)
    train = task.train

    def record_jobs(jobs):
        statistics.extend(job.weights[is_statistic] for job in jobs)
        return train(jobs)

    task.train = record_jobs
    simulate_fleet(
        task,
        seed,
        6,
        device_count=5,
        drifts=(Drift(3 * HOUR, 1),),
        observer=lambda _, weights: statistics.append(weights[is_statistic]),
    )
    assert outliers
    # A healthy delta is about 0.01, so the outlier's is about 10.
    assert np.abs(statistics - task.start[is_statistic]).max() < 0.5
