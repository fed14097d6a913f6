"""Exclusions, the jobs' configuration and failures, in the state machine and the simulator."""

import msgspec
import numpy as np
import pytest

from fedpace.errors import InputError
from fedpace.ledger.devices import compute_device_key
from fedpace.ledger.machine import apply_record
from fedpace.ledger.records import SettingsRecord
from fedpace.ledger.scheduling_settings import SchedulingSettings
from fedpace.ledger.settings import Settings
from fedpace.monitoring.rollout import summarize_rollout
from fedpace.protocol.labels import format_label, unify_spellings
from fedpace.protocol.messages import FailureCode, Feature
from fedpace.rollout.counts import DeviceCounter
from fedpace.rollout.failures import FailureTally
from fedpace.rollout.membership import is_excluded
from fedpace.rollout.settings import JobSettings, RolloutSettings
from fedpace.serving.census import panel
from fedpace.simulation.scenario import TaskSpec
from fedpace.simulation.tasks.interface import TrainingJob
from fedpace.simulation.tasks.registry import create_task
from fedpace.simulation.virtual.coordinator import VirtualCoordinator
from fedpace.simulation.virtual.engine import run_simulation
from tests.policy.properties.fleets import HOUR, simulate_fleet
from tests.policy.properties.test_serving import TwoOptimaTask, create_two_cohorts
from tests.support.core import MemoryCoordinator
from tests.support.rollout import change_settings, check_in, store_labels
from tests.support.simulations import MeanTask, load_small_scenario


def test_excluded_devices_leave_the_versions_and_the_census_until_they_are_included():
    coordinator = MemoryCoordinator()
    state = coordinator.state
    store_labels(coordinator, {"a": ("firmware=1",), "b": ("firmware=2",), "c": ("firmware=2",)})

    def train_devices(change_fleet):
        """The change comes after the updates were acknowledged."""
        version = state.version
        coordinator.upload_updates(*((name, version, 1.0) for name in "abc"))
        change_fleet()
        coordinator.publish_version()
        reasons = [coordinator.get_outcome(name, version).get_reason() for name in "abc"]
        return reasons, len(panel.get_rows(state.metadata.census))

    assert train_devices(lambda: None) == ([None] * 3, 3)
    assert train_devices(lambda: change_settings(coordinator, "jobs.excluded=['Firmware=1']")) == (
        ["forbidden", None, None],
        2,
    )
    changes = {"a": ("firmware=2",), "b": ("firmware=1",), "c": ("firmware=1",)}
    assert train_devices(lambda: store_labels(coordinator, changes)) == (
        [None, "forbidden", "forbidden"],
        1,
    )
    assert train_devices(lambda: store_labels(coordinator, {"a": ("firmware=1",)})) == (
        ["forbidden"] * 3,
        0,
    )
    assert train_devices(lambda: change_settings(coordinator, "jobs.excluded=[]")) == (
        [None] * 3,
        3,
    )


@pytest.mark.parametrize(
    ("changes", "expected"),
    [
        ({"a": ("firmware=2",)}, [None, None]),
        ({"b": ("firmware=1",)}, ["forbidden", "forbidden"]),
        ({"c": ("firmware=1",)}, None),
    ],
)
def test_label_change_voids_a_running_step_only_if_it_affects_an_update(changes, expected):
    coordinator = MemoryCoordinator()
    store_labels(coordinator, {"a": ("firmware=1",), "b": ("firmware=2",)})
    change_settings(coordinator, "jobs.excluded=['firmware=1']")
    coordinator.upload_updates(("a", 0, 1.0), ("b", 0, 1.0))
    record = coordinator.prepare_publication()
    store_labels(coordinator, changes)
    assert coordinator.apply_record(record) == (expected is None)
    if expected is not None:
        coordinator.publish_version()
        assert [coordinator.get_outcome(name, 0).get_reason() for name in "ab"] == expected


def test_exclusion_of_a_region_is_no_outage(monkeypatch):
    """An outage of the same devices holds the served model; see tests/serving/test_outages.py."""
    publish_version, excluded = VirtualCoordinator.publish_version, ("region=minority",)

    def publish_and_exclude(coordinator, now_seconds, jobs):
        publication, state = publish_version(coordinator, now_seconds, jobs), coordinator.state
        if now_seconds > HOUR and not state.settings.jobs.excluded:
            settings = msgspec.structs.replace(state.settings, jobs=JobSettings(excluded=excluded))
            assert apply_record(
                state, state.sequence + 1, SettingsRecord(state.control_epoch, settings)
            )
        return publication

    monkeypatch.setattr(VirtualCoordinator, "publish_version", publish_and_exclude)
    cohorts = tuple(
        msgspec.structs.replace(item, labels={"region": item.name}) for item in create_two_cohorts()
    )
    # At this rate, too few check-ins are logged to show that the waiting devices are present.
    settings = Settings(scheduling=SchedulingSettings(job_rate_per_second=0.2))
    result = simulate_fleet(
        TwoOptimaTask("validation", distance=0.0),
        0,
        3,
        device_count=100,
        cohorts=cohorts,
        coordinator=settings,
    )
    early, last = result.samples[len(result.samples) * 2 // 3], result.samples[-1]
    assert last.cohorts["minority"].applied_count == early.cohorts["minority"].applied_count > 0
    assert not any(sample.absent_count for sample in result.samples)


def test_removed_value_is_described_in_its_event():
    coordinator = MemoryCoordinator()
    for assignment in ("jobs.configuration.steps=2", "jobs.configuration={}"):
        change_settings(coordinator, assignment)
    assert (
        coordinator.state.timeline.events[-1].description == "jobs.configuration.steps: 2 to unset"
    )


def test_largest_configuration_fits_a_small_buffer_and_needs_its_feature():
    coordinator = MemoryCoordinator()
    reply = check_in(coordinator.state, "meter")
    change_settings(
        coordinator,
        *(f"jobs.configuration.{name * 24}=-1.2345678901234567e-30" for name in "abcdefgh"),
    )
    assert check_in(coordinator.state, "meter") == reply
    configured = check_in(coordinator.state, "meter", {Feature.CONFIGURATION})
    assert len(configured.configuration) == 8
    assert len(msgspec.json.encode(configured)) - len(msgspec.json.encode(reply)) < 450


@pytest.mark.parametrize(
    ("assignment", "expected"),
    [
        ("jobs.configuration.Rate=1", "lower-case letters"),
        ("jobs.configuration.rate=nan", "must be 0, or have a magnitude"),
        ("jobs.configuration.steps=16777217", "must be 0, or have a magnitude"),
        ("jobs.configuration.rate=fast", "Expected `int | float`"),
        ("jobs.configuration={a=1,b=1,c=1,d=1,e=1,f=1,g=1,h=1,i=1}", "8 values, got 9"),
        ("jobs.excluded=['100%']", "by labels and without a share"),
        ("rollout.stages=['north']", "a selector must be"),
        (f"rollout.stages={['1%'] * 17}", "16 selectors, got 17"),
    ],
)
def test_invalid_setting_names_its_limit(assignment, expected):
    with pytest.raises(InputError, match=expected):
        change_settings(MemoryCoordinator(), assignment)


def test_failures_count_once_per_label_although_their_record_is_repeated():
    coordinator, tally = MemoryCoordinator(), FailureTally()
    state = coordinator.state
    store_labels(coordinator, {"a": ("firmware=1", "region=x"), "b": ("region=x",)})
    for expected_count in (1, 2):
        for name in "abc":
            tally.add_failure(state, name, FailureCode.STORAGE)
        record = tally.take_record("first", state.incarnations["first"], 5.0)
        assert [coordinator.apply_record(record) for _ in range(2)] == [True, False]
        counts = {
            item.label: item.failure_counts["storage"] / expected_count
            for item in summarize_rollout(state, 5.0).labels
        }
        assert counts == {"": 3, "firmware=1": 1, "region=x": 2}
    store_labels(coordinator, {"a": ("firmware=",)})
    assert list(state.metadata.failures.counts) == ["", "region=x"]


def test_built_in_task_trains_with_the_configuration_as_with_its_options():
    options = {"learning_rate": 0.02, "local_steps": 7}
    plain, configured = (
        create_task(TaskSpec("forecaster")),
        create_task(TaskSpec("forecaster", options)),
    )
    job = TrainingJob(plain.create_weights(), 0, 0, 0)
    usual, changed = plain.train([job, job._replace(configuration=options)])
    assert np.array_equal(changed.delta, configured.train([job])[0].delta)
    assert not np.array_equal(changed.delta, usual.delta)


def test_simulated_fleet_follows_its_plan_configuration_and_exclusion():
    cohorts = "[{name='old', labels={firmware='1'}}, {name='new'}, {name='plain', features=[]}]"
    settings = "coordinator.jobs={excluded=['firmware=1'], configuration={steps=3}}"
    scenario = load_small_scenario("independent", f"cohorts={cohorts}", settings)
    rollout = RolloutSettings(("50%",), stage_seconds=3600.0, report_count=0)
    coordinator = msgspec.structs.replace(scenario.coordinator, rollout=rollout)
    result = run_simulation(
        msgspec.structs.replace(scenario, coordinator=coordinator), task=(task := MeanTask())
    )
    jobs = {(job.device_index // 20, job.configuration.get("steps")) for job in task.trained_jobs}
    assert jobs == {(1, 3), (2, None)}
    (first_seconds, first), (second_seconds, second) = result.channel_events[:2]
    assert first.startswith("Version 1 was released to 50%")
    assert second.startswith("Version 1 was released to every device")
    assert second_seconds - first_seconds >= 3600


@pytest.mark.parametrize("format_version", [4, 5])
@pytest.mark.parametrize(
    "spellings",
    [("Großbach", "GROSSBACH"), ("Iğdır", "IĞDIR"), ("İzmir", "izmir"), ("ᾳδη", "ΑΙΔΗ")],  # noqa: RUF001
)
def test_selector_ignores_letter_case_beyond_lower_case(spellings, format_version):
    coordinator = MemoryCoordinator(format_version=format_version)
    changes = {name: (format_label("region", name),) for name in (*spellings, "other")}
    store_labels(coordinator, changes)
    change_settings(coordinator, f"jobs.excluded=['region={spellings[0]}']")
    excluded = [is_excluded(coordinator.state, compute_device_key(name)) for name in changes]
    assert excluded == [True, format_version >= 5, False]
    assert DeviceCounter(coordinator.state).count_selected(
        coordinator.state.settings.jobs.excluded
    ) == sum(excluded)
    assert len(set(unify_spellings(changes, []).values())) == 2
