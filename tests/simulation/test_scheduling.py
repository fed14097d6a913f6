"""Deadlines, encodings, admission and the data cap on the virtual clock."""

import numpy as np
import pytest

from fedpace.model.encoding import Encoding, decode_vector, encode_vector, round_vector
from fedpace.simulation.devices import JobOrder, create_devices
from fedpace.simulation.scenario import TaskSpec
from fedpace.simulation.tasks.interface import TrainingJob
from fedpace.simulation.tasks.registry import create_task
from fedpace.simulation.virtual.engine import run_simulation
from tests.support.simulations import MeanTask, load_reliable_scenario

SMALL_AUTOENCODER = TaskSpec("autoencoder", {"hidden_size": 8, "code_size": 4})
AUTOENCODER_ASSIGNMENT = "task={name='autoencoder',options={hidden_size=8,code_size=4}}"


class DeadlineTask(MeanTask):
    supports_deadlines, job_sample_count = True, 100


def plan_job(deadline_seconds, *assignments, task=None):
    """Return the duration and the work fraction of a job that usually takes 1,000 s."""
    scenario = load_reliable_scenario("cohorts.0.training_seconds=1000", *assignments)
    (device,) = create_devices(scenario, task or DeadlineTask(), [0])
    plan = device.plan_job(JobOrder(0, 0, deadline_seconds, 16), (0, 1e9, 0.5, 0.5, 0.5, 0.5))
    return plan.end_seconds, plan.work_fraction


@pytest.mark.parametrize(
    ("deadline_seconds", "expected"),
    [(0, (1000, 1)), (2000, (1000, 1)), (555, (550, 0.5)), (1, (244, 0.16))],
)
def test_deadline_shortens_all_but_the_fixed_tenth_down_to_the_minimum(deadline_seconds, expected):
    assert plan_job(deadline_seconds) == pytest.approx(expected)


def test_task_without_deadlines_does_its_whole_job():
    assert plan_job(1, task=MeanTask()) == (1000, 1)


def test_upload_waits_for_the_radio_window():
    window = "cohorts.0.radio_period_seconds=1e6"
    assert plan_job(1, window)[0] == pytest.approx(plan_job(0, window)[0])


def test_partial_job_is_the_start_of_the_whole_one():
    task = create_task(SMALL_AUTOENCODER)
    options = SMALL_AUTOENCODER.options | {"local_steps": 1}
    job = TrainingJob(task.create_weights(), 0, 0, 0)
    whole, partial = task.train([job, job._replace(work_fraction=0.25)])
    (expected,) = create_task(TaskSpec("autoencoder", options)).train([job])
    assert partial.delta.tolist() == expected.delta.tolist() != whole.delta.tolist()
    assert partial.sample_count == 16


@pytest.mark.parametrize("encoding", Encoding)
def test_simulated_rounding_equals_a_real_transfer(encoding):
    task = create_task(SMALL_AUTOENCODER)
    schema, weights = task.schema, task.create_weights()
    expected = decode_vector(schema, encode_vector(schema, weights, encoding), encoding)
    assert round_vector(schema, weights, encoding).tolist() == expected.tolist()


def test_only_devices_with_the_features_get_compact_transfers_and_deadlines():
    def simulate_fleet(*assignments):
        task = create_task(SMALL_AUTOENCODER)
        jobs, train = [], task.train
        task.train = lambda batch: jobs.extend(batch) or train(batch)
        scenario = load_reliable_scenario(
            "duration_seconds=5000",
            "cohorts.0.training_seconds=100",
            "coordinator.scheduling.deadline_seconds=1",
            *assignments,
        )
        sample = run_simulation(scenario, task=task).samples[-1]
        is_rounded = (jobs[-1].weights.astype(np.float16) == jobs[-1].weights).all()
        return (
            sample.uploaded_bytes / sample.sum_cohorts().upload_count,
            jobs[-1].work_fraction,
            is_rounded,
        )

    size = create_task(SMALL_AUTOENCODER).schema.size
    assert simulate_fleet() == (2 * size + 4 * 8, 0.25, True)
    assert simulate_fleet("cohorts.0.features=[]") == (4 * size, 1, False)


def test_no_device_exceeds_the_cap_and_the_next_month_starts_afresh():
    scenario = load_reliable_scenario(
        "device_count=4",
        f"duration_seconds={45 * 86400}",
        "evaluation_interval_seconds=86400",
        "cohorts.0.dropout_probability=0.3",
        "coordinator.scheduling.inference_interval_seconds=0",
        "coordinator.scheduling.monthly_data_cap_bytes=2000000",
        AUTOENCODER_ASSIGNMENT,
    )
    samples = run_simulation(scenario).samples
    assert (
        1_000_000 < samples[31].traffic.max_device_bytes < 2_000_000
    )  # The clock starts in January.
    daily_counts = np.diff([sample.sum_cohorts().upload_count for sample in samples])
    assert daily_counts.all()
    assert daily_counts[31] > 3 * daily_counts[30]


def test_job_rate_limits_uploads_and_check_ins_but_not_one_cohort():
    cohorts = ", ".join(
        f"{{name='{name}', check_in_interval_seconds={seconds}, training_seconds=0,"
        " offline_share=0, dropout_probability=0}"
        for name, seconds in [("frequent", 60), ("rare", 600)]
    )
    scenario = load_reliable_scenario(
        "device_count=8000",
        "duration_seconds=12000",
        f"cohorts=[{cohorts}]",
        "coordinator.policy.options.buffer_size=200",
        "coordinator.scheduling.job_rate_per_second=1",
    )
    samples = run_simulation(scenario).samples
    middle, last = samples[20], samples[-1]
    counts = [
        last.cohorts[name].upload_count - middle.cohorts[name].upload_count for name in last.cohorts
    ]
    assert sum(counts) == pytest.approx(6000, rel=0.3)
    assert counts[0] < 1.5 * counts[1]
    assert last.traffic.check_in_count - middle.traffic.check_in_count < 4 * sum(counts)


def test_only_canary_devices_download_within_the_inference_interval():
    scenario = load_reliable_scenario(
        "device_count=200",
        "duration_seconds=20000",
        "coordinator.scheduling.inference_interval_seconds=1e12",
        "coordinator.rollout={stages=['50%'], stage_seconds=1e6, report_count=0}",
    )
    traffic = run_simulation(scenario).samples[-1].traffic
    assert traffic.request_counts["inference"] == pytest.approx(100, rel=0.25)
    assert sum(traffic.kind_bytes.values()) == pytest.approx(traffic.total_bytes, abs=10)
