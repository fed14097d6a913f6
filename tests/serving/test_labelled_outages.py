"""An operator's labels reveal an outage's start as declared cohorts do."""

import numpy as np
import pytest

from fedpace.ledger.devices import compute_device_key
from fedpace.serving.census import panel
from fedpace.serving.departures import has_group_departed, list_awaited_labels, list_departed_labels
from fedpace.serving.hold import get_hold
from tests.serving.test_outage_start import compute_peak_ratio, start_outage
from tests.support.census_fleet import CensusFleet
from tests.support.core import MemoryCoordinator
from tests.support.expected_failures import convert_setup_errors, expect_failure
from tests.support.rollout import change_settings, prepare_label_records
from tests.support.validation import GateDriver, create_validators


def store_labels(coordinator, labels):
    for record in prepare_label_records(coordinator, labels):
        assert coordinator.apply_record(record)


def start_labelled_outage():
    driver, region = start_outage("")
    store_labels(driver.coordinator, {item.device_id: ("region=north",) for item in region})
    return driver, region


def test_labelled_region_is_not_forgotten_and_is_awaited():
    driver, region = start_labelled_outage()
    driver.run_fleet(3000, version_seconds=60)
    assert compute_peak_ratio(driver, driver.validators + region) <= 1.05
    assert get_hold(driver.metadata)[:2] == ("rare_cohort", "label:region=north")
    driver.validators, driver.get_loss = driver.validators + region, lambda _, number: 0.99**number
    driver.run_fleet(300, version_seconds=60)
    assert get_hold(driver.metadata).group is None


def test_excluded_region_is_not_awaited():
    driver, _ = start_labelled_outage()
    change_settings(driver.coordinator, 'jobs.excluded=["region=north"]')
    driver.run_fleet(900, check_in_seconds=1, version_seconds=60)
    assert driver.metadata.version - driver.metadata.inference_version <= 3


def test_many_labels_do_not_delay_a_series_of_gains():
    fleet = create_validators(2000)
    driver = GateDriver(fleet, lambda _, version: 0.9**version)
    labels = {
        item.device_id: (f"district={index % 200}", f"region={index % 13}", f"type={index % 7}")
        for index, item in enumerate(fleet)
    }
    store_labels(driver.coordinator, labels)
    driver.check_in(fleet[0])
    driver.run_fleet(3600, check_in_seconds=1, version_seconds=60)
    assert len(driver.served_versions) >= 0.9 * driver.metadata.version


@pytest.mark.parametrize(("online_count", "expected"), [(300, True), (400, False)])
def test_census_shows_a_departed_label_between_trials(online_count, expected):
    """Every third device has the label, but from `online_count` on none of those makes contact."""
    coordinator, names = MemoryCoordinator(), [f"meter-{index}" for index in range(400)]
    store_labels(coordinator, dict.fromkeys(names[:online_count:3], ("region=north",)))
    for index, name in enumerate(names):
        key, seconds = compute_device_key(name)[0], coordinator.state.time_seconds - 400 + index
        panel.record_profile(coordinator.state.metadata.census, key, "", False, seconds)
    assert has_group_departed(coordinator.state) == expected


def record_contacts(coordinator, times_by_name):
    for name, seconds in sorted(times_by_name.items(), key=lambda item: item[1]):
        values = compute_device_key(name)[0], seconds, 1.0, True
        arrivals = panel.Arrivals(*(np.array([value]) for value in values))
        panel.record_arrivals(coordinator.state.metadata.census, arrivals)


@pytest.mark.parametrize("is_batched", [False, True])
@pytest.mark.parametrize("is_offline", [False, True])
def test_departure_of_one_of_50_labels_shows(is_offline, is_batched):
    """Devices make contact every 100 s, at their own times or at those of their region."""
    coordinator, names = MemoryCoordinator(), [f"meter-{index}" for index in range(1000)]
    store_labels(coordinator, {name: (f"region={i % 50}",) for i, name in enumerate(names)})
    phases = [2 * (i % 50) + i / 1000 if is_batched else i / 10 for i in range(1000)]
    for cycle in range(3):
        start_seconds = coordinator.state.time_seconds - 100 * (3 - cycle)
        online = [i for i in range(1000) if i % 50 or cycle < 2 or not is_offline]
        record_contacts(coordinator, {names[i]: start_seconds + phases[i] for i in online})
    assert list_departed_labels(coordinator.state) == ["label:region=0"] * is_offline
    assert has_group_departed(coordinator.state) or not is_offline


@pytest.mark.parametrize(
    "device_count", [12, expect_failure(11, reason="a label needs 12 devices")]
)
def test_departure_of_a_label_with_few_devices_shows(device_count):
    """Devices make contact every 100 s, and the region misses the last two times."""
    with convert_setup_errors():
        coordinator, names = MemoryCoordinator(), [f"meter-{index}" for index in range(240)]
        region = names[::20][:device_count]
        store_labels(coordinator, dict.fromkeys(region, ("region=north",)))
        for cycle in range(4):
            seconds = coordinator.state.time_seconds - 100 * (4 - cycle)
            times = {name: seconds + 100 * index / 240 for index, name in enumerate(names)}
            online = [name for name in names if cycle < 2 or name not in region]
            record_contacts(coordinator, {name: times[name] for name in online})
    assert list_departed_labels(coordinator.state) == ["label:region=north"]


def test_consecutive_outages_of_small_labels_hold_for_two_hours_and_then_rarely():
    """Every half hour, the next of 30 sites goes offline for that long."""
    coordinator, names = MemoryCoordinator(), [f"meter-{index}" for index in range(420)]
    store_labels(coordinator, {name: (f"site={i % 30}",) for i, name in enumerate(names)})
    metadata, holds = coordinator.state.metadata, []
    for step in range(-3, 48):
        metadata.time_seconds += 600
        online = [i for i in range(420) if step < 0 or i % 30 != step // 3]
        seconds = metadata.time_seconds - 600
        record_contacts(coordinator, {names[i]: seconds + 600 * i / 420 for i in online})
        holds.append(bool(list_awaited_labels(coordinator.state)))
    assert holds[:15] == [False] * 3 + [True] * 12
    assert 1 <= sum(holds[15:]) <= 6


_SHARED_BUDGET = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="labels with distinct updates share one budget"
)


@pytest.mark.parametrize("are_all_distinct", [False, pytest.param(True, marks=_SHARED_BUDGET)])
def test_fourth_outage_of_a_small_label_is_awaited_if_its_updates_differ(are_all_distinct):
    """Four of 30 sites go offline for an hour each. The last is site 0."""
    coordinator, names = MemoryCoordinator(), [f"meter-{index}" for index in range(900)]
    fleet, sites, metadata = CensusFleet(900, 0), np.arange(900) // 30, coordinator.state.metadata
    store_labels(coordinator, {name: (f"site={i // 30}",) for i, name in enumerate(names)})
    fleet.keys = np.array([compute_device_key(name)[0] for name in names])
    fleet.directions = fleet.generator.standard_normal((5, fleet.directions.shape[1]))
    fleet.kinds = np.where(sites < (4 if are_all_distinct else 1), sites, 4)
    fleet.census, fleet.gaps = metadata.census, np.full(900, 600.0)
    fleet.run(2)
    for site in (3, 2, 1, 0):
        fleet.is_offline, holds = sites == site, []
        for _ in range(12):
            fleet.run(1 / 12, 60)
            metadata.time_seconds = fleet.now_seconds
            holds.append(f"label:site={site}" in list_awaited_labels(coordinator.state))
    assert all(holds[2:10]), holds
