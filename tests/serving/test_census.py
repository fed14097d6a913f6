"""The census notices absent devices exactly if their updates differ from the others'."""

import msgspec
import numpy as np
import pytest

from fedpace.ledger.records import decode_value, encode_value
from fedpace.serving.census import coverage, panel, sampling
from fedpace.serving.census.absence import is_absence_suspected
from fedpace.serving.census.state import MAX_PANEL_COUNT, Census, Trait
from tests.support.census_fleet import HOUR, CensusFleet


def start_fleet(*arguments, **options):
    fleet = CensusFleet(*arguments, **options)
    assert not fleet.run(3).any()
    return fleet


@pytest.mark.parametrize(("device_count", "share"), [(40, 0.3), (300, 0.3), (300, 0.1)])
def test_absence_lasts_from_soon_after_a_regional_outage_until_its_end(device_count, share):
    fleet = start_fleet(device_count, share)
    fleet.is_offline = fleet.is_region
    fleet.run(1.5)
    assert fleet.run(4.5).all()
    assert fleet.census.absence.absent_count == pytest.approx(share * device_count, rel=0.3)
    fleet.is_offline = np.zeros(device_count, bool)
    fleet.run(1)
    assert not fleet.run(2).any()
    assert 9 * HOUR < fleet.census.return_seconds < 10 * HOUR


@pytest.mark.parametrize("seed", range(3))
def test_small_region_is_suspected_until_its_absence_is_certain(seed):
    fleet = start_fleet(100, 0.1, seed)
    assert not is_absence_suspected(fleet.census)
    fleet.is_offline = fleet.is_region
    assert not fleet.run(0.2).any()
    while fleet.census.absence is None:
        assert is_absence_suspected(fleet.census)
        fleet.run(1 / 30)


def test_validators_without_a_job_leave_room_in_the_panel():
    census, keys = Census(), np.random.default_rng(0).integers(-(2**63), 2**63, 30_000).tolist()
    for index, key in enumerate(keys):
        if panel.needs_profile(census, key, "", True, has_job=index % 10 == 0):
            panel.record_profile(census, key, "", True, 0.0, has_job=index % 10 == 0)
    rows = panel.get_rows(census)
    assert np.count_nonzero(~panel.has_trait(rows, Trait.AWAITS_JOB)) == 3000
    count = panel.count_devices(census, panel.has_trait(rows, Trait.VALIDATES))
    assert count == pytest.approx(len(keys), rel=0.1)


@pytest.mark.parametrize("share", [0.3, 0.8])
@pytest.mark.parametrize("has_drift", [False, True])
def test_outage_of_random_devices_is_no_absence(share, has_drift):
    fleet = start_fleet(600)
    fleet.is_offline = fleet.generator.random(600) < share
    if has_drift:  # The offline devices' signatures then differ from the others' by their age.
        fleet.directions = fleet.generator.standard_normal(fleet.directions.shape)
    assert not fleet.run(6).any()


def test_outage_of_the_whole_fleet_is_no_absence():
    fleet = start_fleet()
    fleet.is_offline = ~fleet.is_offline
    fleet.run(6)
    fleet.is_offline = ~fleet.is_offline
    assert not fleet.run(3).any()


def test_region_that_disappears_gradually_is_absent():
    fleet = start_fleet()
    for indexes in np.array_split(np.flatnonzero(fleet.is_region), 16):
        fleet.is_offline[indexes] = True
        fleet.run(0.5)
    assert fleet.run(2).all()


def test_slow_region_is_not_absent_when_admission_slows_the_others():
    fleet = CensusFleet(600)
    fleet.gaps = np.where(fleet.is_region, 2 * HOUR, fleet.gaps)
    assert not fleet.run(6).any()
    for _ in range(12):
        fleet.gaps = fleet.gaps + 400
        assert not fleet.run(0.5).any()


def test_region_behind_a_batching_gateway_is_not_absent_between_batches():
    fleet = CensusFleet(1000)
    fleet.batch_seconds[fleet.is_region] = HOUR / 2
    assert not fleet.run(8).any()


def test_region_that_is_offline_every_night_is_absent_only_at_night():
    fleet = start_fleet()
    for _ in range(3):
        fleet.is_offline = fleet.is_region
        assert fleet.run(12, 300)[18:].all()
        fleet.is_offline = np.zeros(300, bool)
        assert not fleet.run(12, 300)[18:].any()


def test_retired_region_leaves_the_panel_after_the_timeout():
    fleet = start_fleet(timeout_seconds=6 * HOUR)
    fleet.is_offline = fleet.is_region
    is_held = fleet.run(7.5)
    assert is_held.sum() * 120 == pytest.approx(6 * HOUR, abs=240)
    assert not fleet.run(12, 300).any()
    assert set(panel.get_rows(fleet.census)["key"]) == set(fleet.keys[~fleet.is_region])


def test_timeout_of_zero_ends_an_absence():
    fleet = start_fleet()
    fleet.is_offline = fleet.is_region
    assert fleet.run(2)[-1]
    fleet.timeout_seconds = 0.0
    assert not fleet.run(2).any()


def test_absence_names_the_cohort_that_its_devices_declared():
    fleet = start_fleet()
    for key, is_region in zip(fleet.keys.tolist(), fleet.is_region, strict=True):
        profile = fleet.census, key, "north" if is_region else "south", False
        assert panel.needs_profile(*profile)
        panel.record_profile(*profile, fleet.now_seconds)
        assert not panel.needs_profile(*profile)
    fleet.is_offline = fleet.is_region
    fleet.run(2)
    assert (fleet.census.absence.cohort, fleet.census.absence.speed_class) == ("north", None)
    shares = sampling.compute_strata(fleet.census, fleet.now_seconds).shares
    north_share = sum(share for (cohort, _), share in shares.items() if cohort == "north")
    assert north_share == pytest.approx(0.3)


@pytest.mark.parametrize(
    ("select_reporters", "is_representative"),
    [
        (lambda fleet: np.ones(600, bool), True),
        (lambda fleet: fleet.generator.random(600) < 0.2, True),
        (lambda fleet: fleet.generator.random(600) < 0.02, False),
        (lambda fleet: ~fleet.is_region, False),
        (lambda fleet: fleet.is_region, False),
    ],
)
def test_reporters_represent_the_fleet_if_they_are_enough_and_random(
    select_reporters, is_representative
):
    fleet = CensusFleet(600)
    fleet.has_loss = select_reporters(fleet)
    fleet.run(3)
    assert coverage.represents_fleet(fleet.census, Trait.REPORTS_LOSS) == is_representative


def test_large_fleet_has_a_bounded_panel_that_notices_an_outage():
    fleet = CensusFleet(40_000)
    assert not fleet.run(1.5, 60).any()
    assert MAX_PANEL_COUNT / 2 <= len(panel.get_rows(fleet.census)) <= MAX_PANEL_COUNT
    assert len(encode_value(fleet.census)) < 720_000
    fleet.is_offline = fleet.is_region
    assert fleet.run(0.5, 60)[-1]


def test_census_continues_from_its_stored_form_with_the_same_bits():
    first, second = start_fleet(), start_fleet()
    second.census = decode_value(encode_value(second.census), Census)
    for fleet in (first, second):
        fleet.is_offline = fleet.is_region
        assert fleet.run(2)[-1]
    assert msgspec.msgpack.encode(first.census) == msgspec.msgpack.encode(second.census)


def test_check_ins_show_an_outage_while_hardly_any_device_has_a_job():
    fleet = start_fleet(1000)
    fleet.job_share = 0.02
    assert not fleet.run(3).any()
    fleet.is_offline = fleet.is_region
    assert fleet.run(1)[-1]


def test_region_of_five_devices_is_absent():
    fleet = start_fleet(15)
    fleet.is_offline = fleet.is_region
    assert fleet.run(6)[-1]
    fleet.is_offline = np.zeros(15, bool)
    assert not fleet.run(2)[-1]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a few devices prove no difference")
def test_region_of_three_devices_is_absent():
    fleet = start_fleet(15, 0.2)
    fleet.is_offline = fleet.is_region
    assert fleet.run(6)[-1]


@pytest.mark.parametrize("seed", range(5))
def test_random_third_of_a_small_fleet_is_no_absence(seed):
    fleet = start_fleet(15, seed=seed)
    fleet.is_offline = fleet.generator.permutation(fleet.is_region)
    assert not fleet.run(6).any()


def list_verdicts(fleet, hours):
    """Return whether the reporters represented the fleet after each five minutes."""
    verdicts = []
    for _ in range(12 * hours):
        fleet.run(1 / 12, 300)
        verdicts.append(coverage.represents_fleet(fleet.census, Trait.REPORTS_LOSS))
    return np.array(verdicts)


def start_reporting_fleet(device_count, share):
    fleet = CensusFleet(device_count)
    fleet.has_loss = fleet.generator.random(device_count) < share
    fleet.run(3)
    return fleet


def test_random_reporters_stay_representative_through_hundreds_of_clusterings():
    fleet = start_reporting_fleet(400, 0.2)
    fleet.directions *= 0  # The clusters are then noise, so each clustering is a new test.
    assert list_verdicts(fleet, 96).all()


def test_reporters_stay_representative_while_most_devices_are_offline():
    fleet = start_reporting_fleet(400, 0.2)
    fleet.is_offline = fleet.generator.random(400) < 0.8
    assert list_verdicts(fleet, 4).all()


def test_reporters_do_not_represent_the_fleet_while_a_region_has_none():
    fleet = start_reporting_fleet(200, 0.3)
    has_loss, fleet.has_loss = fleet.has_loss, fleet.has_loss & ~fleet.is_region
    assert not list_verdicts(fleet, 24)[24:].any()
    fleet.has_loss = has_loss
    assert list_verdicts(fleet, 4)[-1]


def test_profile_enters_a_device_as_an_arrival_does():
    keys = np.random.default_rng(0).integers(-(2**63), 2**63, MAX_PANEL_COUNT + 500)
    census, expected = Census(), Census()
    for index, key in enumerate(keys.tolist()):
        panel.record_profile(census, key, "", False, float(index))
        panel._add_devices(expected, np.array([key]), float(index))
    assert (census.level, census.rows) == (1, expected.rows)
