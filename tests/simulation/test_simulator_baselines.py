import numpy as np
import pytest

from fedpace.errors import InputError
from fedpace.simulation.tasks.interface import TrainingJob
from fedpace.simulation.virtual.baselines import CachedDifferenceTask
from fedpace.simulation.virtual.engine import run_simulation
from tests.policy.driver import PolicyDriver
from tests.support.simulations import MeanTask, load_reliable_scenario, load_small_scenario

MODULE = "fedpace.simulation.virtual.baselines"


def test_synchronous_fedadam_matches_hand_computation() -> None:
    options = {"learning_rate": 0.1, "momentum": 0.5, "second_moment_decay": 0.5}
    driver = PolicyDriver(f"{MODULE}:SynchronousFedAdam", [0], **options)
    # The mean is (3 * 2 + 1 * -2) / 4 = 1, so m = v = 1 after bias correction.
    driver.apply_updates([[2], [-2]], sample_count=[3, 1])
    assert driver.parameters == pytest.approx([0.1])
    # m = (0.25 * 1 + 0.5 * 4) / 0.75 = 3 and v = (0.25 * 1 + 0.5 * 16) / 0.75 = 11.
    driver.apply_updates([[4]])
    assert driver.parameters == pytest.approx([0.1 + 0.1 * 3 / 11**0.5])


def test_synchronous_rounds_end_at_the_deadline_and_refuse_late_updates() -> None:
    options = "{buffer_size=1000,maximum_interval_seconds=600,learning_rate=0.01}"
    policy = f"coordinator.policy={{name='synchronous',options={options}}}"
    sample = run_simulation(load_small_scenario("correlated", policy)).samples[-1]
    assert sample.version == 50400 / 600
    assert sample.sum_cohorts().staleness_sum == 0
    assert sample.cohorts["slow"].applied_count == 0 < sample.cohorts["slow"].rejected_count


@pytest.mark.parametrize(
    "policy",
    [
        "{name='limited_fedbuff',options={concurrency_share=0.05}}",
        "{name='synchronous',options={buffer_size=3,over_selection=1,"
        "maximum_interval_seconds=3600}}",
    ],
)
def test_concurrency_limit_bounds_the_running_jobs(policy: str) -> None:
    scenario = load_reliable_scenario(
        f"coordinator.policy={policy}", "cohorts.0.upload_delay_seconds=2000"
    )
    # Three jobs of 2,000 s at a time give at most 3 * 50,400 / 2,000 updates; all 60 devices
    # would give over 1,000.
    assert 65 <= run_simulation(scenario).samples[-1].sum_cohorts().applied_count <= 75


def test_fedstaleweight_matches_hand_computation() -> None:
    driver = PolicyDriver(f"{MODULE}:FedStaleWeight", [0], buffer_size=2)
    # The weights are 1 + 2 * 0 and 1 + 2 * 4, out of 10.
    driver.apply_updates([[10], [20]], staleness=[0, 4], device_index=[0, 1])
    assert driver.parameters == pytest.approx([1 + 18])
    # Device 1 now has a mean staleness of 3, and device 2 of 1: weights 7 and 3, out of 10.
    driver.apply_updates([[10], [-10]], staleness=[2, 1], device_index=[1, 2])
    assert driver.parameters == pytest.approx([19 + 7 - 3])


def test_ca2fl_matches_hand_computation() -> None:
    driver = PolicyDriver(f"{MODULE}:Ca2fl", [0], learning_rate=0.5)
    task = CachedDifferenceTask(MeanTask(target=0))

    def apply_updates(updates: dict[int, float], gap_seconds: list[float]) -> None:
        # MeanTask's update is minus half of the base weight.
        jobs = [
            TrainingJob(np.array([-2 * update], np.float32), device_index, 0, 0)
            for device_index, update in updates.items()
        ]
        driver.apply_updates([item.delta for item in task.train(jobs)], gap_seconds=gap_seconds)

    # The cache is empty, so the direction is the mean of 2 and 6.
    apply_updates({0: 2, 1: 6}, [np.nan, np.nan])
    assert driver.parameters == pytest.approx([0.5 * 4])
    # The cache's mean is 4, and the corrections are 1 - 2 and 11 - 0: the direction is 4 + 5.
    apply_updates({0: 1, 2: 11}, [1, np.nan])
    assert driver.parameters == pytest.approx([2 + 0.5 * 9])
    # The cache holds 1, 6 and 11, and the correction is 3 - 6: the direction is 6 - 3.
    apply_updates({1: 3}, [1])
    assert driver.parameters == pytest.approx([6.5 + 0.5 * 3])


def test_options_of_simulator_policies_are_validated() -> None:
    policy = "coordinator.policy={name='synchronous',options={over_selection=0.5}}"
    with pytest.raises(InputError, match="over_selection"):
        run_simulation(load_reliable_scenario(policy))
