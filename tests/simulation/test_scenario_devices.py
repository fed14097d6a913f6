import math

import pytest

from fedpace.errors import InputError
from fedpace.files.toml_files import apply_assignments
from fedpace.simulation.devices import DeviceModel, JobPlan, create_devices
from fedpace.simulation.scenario import (
    Distribution,
    compute_quantile,
    list_scenarios,
    load_scenario,
)
from fedpace.simulation.tasks.registry import create_task
from tests.support.simulations import MeanTask, load_reliable_scenario, load_small_scenario


def plan_all_jobs(device: DeviceModel, gap_seconds: float = 0) -> dict[float, JobPlan]:
    plans, not_before_seconds = {}, 0.0
    while (start := device.advance_to_check_in(not_before_seconds)) < math.inf:
        plans[start] = device.plan_job()
        not_before_seconds = plans[start].end_seconds + gap_seconds
    return plans


def test_new_task_or_policy_name_drops_the_options_of_the_file(tmp_path) -> None:
    (path := tmp_path / "scenario.toml").write_text(
        "task.options.code_size = 4\n"
        "coordinator.policy = { name = 'fedbuff', options = { buffer_size = 7 } }\n"
    )
    scenario = load_scenario(path, ["task.options.local_steps=2", "task.name=forecaster"])
    assert scenario.task.options == {"local_steps": 2}
    assert scenario.coordinator.policy.options == {"buffer_size": 7}
    scenario = load_scenario(path, ["coordinator.policy.name=fedasync"])
    assert (scenario.task.options, scenario.coordinator.policy.options) == ({"code_size": 4}, {})


@pytest.mark.parametrize("name", list_scenarios())
def test_shipped_scenario_is_valid(name: str) -> None:
    scenario = load_scenario(name)
    last_index = scenario.device_count - 1
    (device,) = create_devices(scenario, create_task(scenario.task), [last_index])
    assert device.cohort_index == len(scenario.cohorts) - 1


@pytest.mark.parametrize(
    ("assignment", "message"),
    [
        ("device_count=0", r">= 1 - at `\$.device_count`"),
        ("duration_seconds=nan", "duration_seconds"),
        ("evaluation_interval_seconds=0.01", "more than 100000 times"),
        ("cohorts.0.offline_share=30", r"cohorts\[0\].offline_share"),
        ("cohorts.0.training_seconds={minimum=9,maximum=1}", "minimum=9.0 exceeds maximum=1.0"),
        ("cohorts.0.name=slow", "cohort names must be unique"),
        ("cohorts.0.data_mix={office=1}", "has 'office'; expected .*'rare'"),
        ("cohorts.0.data_mix={rare=0}", "no positive share"),
        ("outages=[{start_seconds=1,duration_seconds=1,cohorts=['x']}]", r"cohorts=\['x'\]"),
    ],
)
def test_invalid_scenario_names_the_cause(assignment: str, message: str) -> None:
    with pytest.raises(InputError, match=message):
        create_devices(load_small_scenario("correlated", assignment), MeanTask())


def test_quantiles_match_their_formulas() -> None:
    assert compute_quantile(Distribution(1, 100), 0.5) == pytest.approx(10)
    # 0.8413 is the normal distribution function at one standard deviation.
    assert compute_quantile(Distribution(1, 100, 5, 2), 0.8413) == pytest.approx(
        5 * math.e**2, 1e-3
    )
    assert compute_quantile(Distribution(1, 100, 5, 2), 0) == 1


def test_correlated_scenario_gives_minority_data_to_slow_devices_only() -> None:
    devices = create_devices(load_small_scenario("correlated"), MeanTask())
    assert [device.class_index for device in devices] == [0] * 42 + [1] * 18
    assert all((device.training_seconds >= 1200) == device.class_index for device in devices)


def test_device_depends_neither_on_other_devices_nor_on_skipped_slots() -> None:
    scenario = load_reliable_scenario("cohorts.0.training_seconds=100")
    busy_plans = plan_all_jobs(create_devices(scenario, MeanTask())[7])
    idle_plans = plan_all_jobs(create_devices(scenario, MeanTask(), [7])[0], gap_seconds=2500)
    assert 10 < len(idle_plans) < len(busy_plans) / 2
    assert idle_plans.items() <= busy_plans.items()


def test_offline_and_dropout_shares_match_the_cohort() -> None:
    scenario = load_reliable_scenario(
        "device_count=1000",
        "duration_seconds=10000",
        "cohorts.0.offline_share=0.3",
        "cohorts.0.dropout_probability=0.2",
    )
    devices = create_devices(scenario, MeanTask())
    plans = [plan for device in devices for plan in plan_all_jobs(device).values()]
    assert len(plans) / 10_000 == pytest.approx(0.7, abs=0.04)
    assert sum(plan.is_lost for plan in plans) / len(plans) == pytest.approx(0.2, abs=0.02)


def test_job_includes_download_and_upload_time() -> None:
    # The model has 32 bits, so each transfer takes 16 s.
    scenario = load_reliable_scenario(
        "cohorts.0.link_bits_per_second=2", "cohorts.0.upload_delay_seconds=5"
    )
    for start, plan in plan_all_jobs(create_devices(scenario, MeanTask())[0]).items():
        assert plan.end_seconds - start == pytest.approx(37)


@pytest.mark.parametrize("training_seconds", [0, 2400])
def test_outage_holds_one_update_per_device_until_reconnection(training_seconds: int) -> None:
    scenario = load_reliable_scenario(
        "outages=[{start_seconds=9000,duration_seconds=9000}]",
        f"cohorts.0.training_seconds={training_seconds}",
    )
    unaffected = create_devices(apply_assignments(scenario, ["outages.0.share=0"]), MeanTask())
    held_count = 0
    for device, twin in zip(create_devices(scenario, MeanTask()), unaffected, strict=True):
        plans = plan_all_jobs(device)
        assert not any(9000 <= start < 18000 for start in plans)
        last_start = max(start for start in plans if start < 9000)
        usual_end = plan_all_jobs(twin)[last_start].end_seconds
        if training_seconds == 0 or usual_end >= 9000:
            assert 18000 <= plans[last_start].end_seconds <= 18060
            held_count += 1
        else:
            assert plans[last_start].end_seconds == usual_end
    assert held_count > 0


def test_reboot_loses_the_running_job_of_the_named_cohort() -> None:
    reboots = "reboots=[{start_seconds=9000,duration_seconds=60,cohorts=['slow']}]"
    scenario = load_small_scenario("correlated", reboots)
    cohort_indexes = [
        device.cohort_index
        for device in create_devices(scenario, MeanTask())
        for plan in plan_all_jobs(device).values()
        if plan.is_lost and plan.end_seconds == 9000
    ]
    assert set(cohort_indexes) == {1}
