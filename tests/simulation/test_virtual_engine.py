import numpy as np
import pytest

from fedpace.errors import InputError
from fedpace.runtime.child_process import ChildExitedError
from fedpace.simulation.virtual import coordinator
from fedpace.simulation.virtual.engine import run_simulation
from tests.support.simulations import (
    DivergingTask,
    ExitingTask,
    MeanTask,
    load_reliable_scenario,
    load_small_scenario,
)

SMALL_AUTOENCODER = "task={name='autoencoder',options={hidden_size=8,code_size=4}}"


def test_one_device_halves_the_error_with_each_version() -> None:
    scenario = load_reliable_scenario("device_count=1", "duration_seconds=10000")
    samples = run_simulation(scenario).samples
    assert [sample.time_seconds for sample in samples] == [*range(0, 10000, 300), 10000]
    assert 9 <= samples[-1].version <= 11
    assert all(sample.inference.loss == 0.5**sample.version for sample in samples)
    assert samples[-1].uploaded_bytes == 4 * samples[-1].version


def test_warm_start_and_drift_move_the_loss() -> None:
    scenario = load_small_scenario("drift")
    result = run_simulation(scenario, initial_weights=np.ones(1, np.float32))
    losses, is_before = result.get_losses(), result.get_times() <= 21600
    assert not losses[is_before].any()
    assert losses[~is_before][0] > 0.2
    assert losses[-1] < 0.01


@pytest.mark.parametrize("policy", ["fedbuff", "ca2fl"])
def test_result_is_independent_of_the_worker_count(policy: str) -> None:
    scenario = load_small_scenario(
        "outage",
        "device_count=150",
        "outages=[{start_seconds=1800,duration_seconds=1800}]",
        "duration_seconds=7200",
        "coordinator.max_staleness=6",
        f"coordinator.policy={{name='{policy}',options={{maximum_interval_seconds=300,"
        "buffer_size=70}}",
        SMALL_AUTOENCODER,
    )
    expected = run_simulation(scenario)
    assert expected.samples[-1].sum_cohorts().rejected_count > 0
    assert expected.get_losses()[-1] < expected.get_losses()[0]
    for worker_count in (1, 3):
        assert run_simulation(scenario, worker_count=worker_count) == expected


def test_default_policy_with_frequent_refusals_is_independent_of_the_worker_count() -> None:
    scenario = load_small_scenario(
        "correlated",
        "duration_seconds=7200",
        "coordinator.max_staleness=5",
        "coordinator.policy={name='fedpace'}",
        SMALL_AUTOENCODER,
    )
    assert run_simulation(scenario, worker_count=2) == run_simulation(scenario)


def test_more_workers_than_parameters_give_the_same_result() -> None:
    scenario = load_reliable_scenario("duration_seconds=5000")
    expected = run_simulation(scenario, task=DivergingTask())
    assert run_simulation(scenario, task=DivergingTask(), worker_count=2) == expected


def test_input_error_in_the_event_generator_reaches_the_caller() -> None:
    scenario = load_reliable_scenario("cohorts.0.data_mix={unknown=1}")
    with pytest.raises(InputError, match="data_mix of cohort 'all' has 'unknown'"):
        run_simulation(scenario, worker_count=1)


def test_seed_changes_the_result() -> None:
    results = [run_simulation(load_small_scenario("all_slow", f"seed={seed}")) for seed in (1, 2)]
    assert results[0].samples[-1].cohorts != results[1].samples[-1].cohorts


def test_stale_uploads_are_counted_but_never_trained() -> None:
    task, scenario = MeanTask(), load_small_scenario("correlated", "coordinator.max_staleness=3")
    sample = run_simulation(scenario, task=task).samples[-1]
    slow, totals = sample.cohorts["slow"], sample.sum_cohorts()
    assert slow.rejected_count == slow.upload_count > 0
    assert sample.compute_weight_shares() == {"fast": 1, "slow": 0}
    assert len(task.trained_jobs) == totals.applied_count
    assert 0 <= totals.upload_count - totals.applied_count - totals.rejected_count < 4
    assert 0 < totals.staleness_sum <= 3 * totals.applied_count


def test_non_finite_updates_are_rejected_and_the_others_applied() -> None:
    sample = run_simulation(load_reliable_scenario(), task=DivergingTask()).samples[-1]
    totals = sample.sum_cohorts()
    assert totals.rejected_count == pytest.approx(totals.applied_count, rel=0.05)
    assert sample.inference.loss < 1e-6


def test_failed_steps_are_counted_and_keep_the_model() -> None:
    scenario = load_reliable_scenario(
        "coordinator.policy.options.learning_rate=1e12",
        "coordinator.max_update_norm=1e30",
        "task.options.target=1e29",
    )
    result = run_simulation(scenario)
    assert result.failed_step_count == result.samples[-1].version > 0
    assert set(result.get_losses()) == {1e29}


def test_devices_obey_the_update_budget() -> None:
    scenario = load_reliable_scenario(
        "coordinator.policy={name='tests.support.simulations:BudgetedFedBuff'}"
    )
    # A gap of 4,500 s leaves every fifth check-in: 50,400 s / 5,000 s for each of 60 devices.
    upload_count = run_simulation(scenario).samples[-1].sum_cohorts().upload_count
    assert upload_count == pytest.approx(605, rel=0.05)


def test_time_scale_divides_the_coordinators_clock() -> None:
    scaled = load_small_scenario(
        "correlated",
        "time_scale=4",
        "coordinator.scheduling.inference_interval_seconds=21600",
        "coordinator.minimum_interval_seconds=0.25",
        "coordinator.policy.options.maximum_interval_seconds=15",
    )
    assert run_simulation(scaled) == run_simulation(load_small_scenario("correlated"))


def test_discarding_history_changes_no_result(monkeypatch: pytest.MonkeyPatch) -> None:
    scenario = load_small_scenario("correlated", "coordinator.max_staleness=40")
    expected = run_simulation(scenario)
    monkeypatch.setattr(coordinator, "_DISCARD_UPDATE_COUNT", 10)
    assert run_simulation(scenario) == expected


def test_observer_ends_the_simulation() -> None:
    result = run_simulation(load_reliable_scenario(), observer=lambda sample, _: sample.version > 0)
    assert result.get_times().tolist() == [0, 300]


def test_exit_of_a_worker_is_reported() -> None:
    with pytest.raises(ChildExitedError, match="worker 0 ended unexpectedly"):
        run_simulation(load_reliable_scenario(), task=ExitingTask(), worker_count=1)
