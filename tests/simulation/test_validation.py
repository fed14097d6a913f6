"""The validation gate on the virtual clock, and the built-in tasks' validation rows."""

import numpy as np
import pytest

from fedpace.errors import InputError
from fedpace.simulation.devices import create_devices
from fedpace.simulation.scenario import load_scenario
from fedpace.simulation.tasks.interface import TrainingJob
from fedpace.simulation.tasks.measured_profiles import MeasuredProfiles
from fedpace.simulation.tasks.registry import create_task
from fedpace.simulation.tasks.user_task import UserTask
from fedpace.simulation.virtual.engine import run_simulation

_ASSIGNMENTS = [
    "device_count=300",
    "duration_seconds=7200",
    "task.options.hidden_size=8",
    "task.options.code_size=4",
    "coordinator.policy.name=fedbuff",
    "coordinator.policy.options.buffer_size=8",
    "coordinator.scheduling.compact_transfers=false",
]


def create_scenario(*assignments):
    return load_scenario("independent", [*_ASSIGNMENTS, *assignments])


@pytest.fixture(scope="module")
def task():
    return create_task(create_scenario().task, 0)


def test_gate_serves_progress_and_its_traffic_is_counted(task):
    gated, ungated = (
        run_simulation(create_scenario(f"validation_share={share}"), task=task) for share in (1, 0)
    )
    assert gated.get_losses()[-1] < 1.1 * ungated.get_losses()[-1] < gated.get_losses()[0] / 2
    last, ungated_last = gated.samples[-1], ungated.samples[-1]
    assert ungated_last.inference_version == ungated_last.version
    assert (ungated_last.validation_request_count, ungated.trials) == (0, [])
    training_bytes = 4 * task.schema.size * last.sum_cohorts().upload_count
    validation_bytes = 4 * task.schema.size * last.validation_request_count
    assert last.traffic.downloaded_bytes > training_bytes + validation_bytes > training_bytes


def test_gate_protects_a_pretrained_model_from_a_destructive_rate(task):
    weights = []
    run_simulation(create_scenario(), task=task, observer=lambda _, served: weights.append(served))
    ratios, served = [], []
    for share in (0, 0.2):
        scenario = create_scenario(
            "coordinator.policy.options.learning_rate=30",
            f"validation_share={share}",
            'coordinator.validation.mode="required"' if share else "seed=0",
        )
        result = run_simulation(
            scenario,
            task=task,
            initial_weights=weights[-1],
            observer=lambda _, vector: served.append(vector),
        )
        ratios.append(result.get_losses().max() / result.get_losses()[0])
    assert ratios[0] > 1.5
    assert ratios[1] <= 1.02
    assert task.evaluate(served[-1]).loss == result.get_losses()[-1]


def test_workers_do_not_change_the_decisions(task):
    results = [run_simulation(create_scenario(), task=task, worker_count=count) for count in (0, 2)]
    assert results[0].trials == results[1].trials != []


def test_share_selects_devices_of_every_cohort(task):
    devices = create_devices(load_scenario("correlated", ["validation_share=0.1"]), task)
    for cohort_index in (0, 1):
        flags = [item.can_validate for item in devices if item.cohort_index == cohort_index]
        assert np.mean(flags) == pytest.approx(0.1, abs=0.005)


def test_slow_device_scores_fewer_rows(task):
    # 16 of a job's 64 rows, at two thirds of the cost, take a sixth of its time.
    for training_seconds, sample_count, seconds in [(60, 16, 10), (3600, 4, 600 * 0.325)]:
        cohorts = f'cohorts=[{{name="all", training_seconds={training_seconds}}}]'
        (device,) = create_devices(create_scenario(cohorts), task, [0])
        plan = device.plan_validation(0, task.validation_sample_count)
        assert (plan.sample_count, plan.duration_seconds) == (sample_count, pytest.approx(seconds))


def test_validation_loss_estimates_the_held_out_loss_on_unseen_rows(task):
    weights = task.create_weights()
    jobs = [TrainingJob(weights, index, 0, index) for index in range(100)]
    losses = task.validate(jobs)
    assert np.mean(losses) == pytest.approx(task.evaluate(weights).class_losses[0], rel=0.1)
    assert task.validate(jobs[3:4]) == losses[3:4]
    rows = np.concatenate([task.get_device_rows(0, 0), task.get_validation_rows(0, 0)])
    assert len(np.unique(rows, axis=0)) == len(rows)


def test_no_device_trains_on_a_meters_validation_days():
    source = MeasuredProfiles(np.random.default_rng(0).random((10, 20, 24)), seed=0)
    training, validation = (
        {row.tobytes() for seed in range(100) for row in create(0, np.random.default_rng(seed))}
        for create in (source.create_device_rows, source.create_validation_rows)
    )
    assert validation
    assert not training & validation


def test_user_task_with_a_wrong_validation_result_is_refused(task):
    class WrongTask:
        def __getattr__(self, name):
            return getattr(task, name)

        def validate(self, jobs):
            return 0.5

    with pytest.raises(InputError, match="must return a number per job"):
        UserTask("wrong", WrongTask()).validate([TrainingJob(task.create_weights(), 0, 0, 0)])
