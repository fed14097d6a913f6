"""The first minutes of a regional outage, before the census has noticed it."""

import pytest

from benchmarks.unlabelled_outage import measure_outage
from fedpace.serving.check_ins import build_job_record
from fedpace.serving.hold import get_hold
from tests.serving.test_probes import ProbedFleet
from tests.support.validation import GateDriver, create_validators

HOUR = 3600


def start_outage(cohort):
    """Each version gains 1%. From the outage on, it costs the region's 30% of the fleet 10%."""
    others, region = create_validators(1400), create_validators(600, "region", cohort=cohort)
    driver = GateDriver(others + region, lambda _, version: 0.99**version)
    driver.check_in(others[0])
    driver.run_fleet(1200, check_in_seconds=1, version_seconds=60)
    start_version = driver.metadata.version
    assert driver.metadata.inference_version >= start_version - 3

    def get_loss(validator, version):
        if validator.device_id.startswith("region") and version > start_version:
            return 0.99**start_version * 1.1 ** (version - start_version)
        return 0.99**version

    driver.validators, driver.get_loss = others, get_loss
    return driver, region


def compute_peak_ratio(driver, fleet):
    losses = [
        sum(driver.get_loss(validator, version) for validator in fleet)
        for version in driver.served_versions
    ]
    return max(loss / min(losses[: index + 1]) for index, loss in enumerate(losses))


_UNDECLARED = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the rate of check-ins stays the same"
)


@pytest.mark.parametrize("cohort", ["region", pytest.param("", marks=_UNDECLARED)])
def test_region_is_not_forgotten_before_the_census_notices_its_outage(cohort):
    driver, region = start_outage(cohort)
    driver.run_fleet(3000, check_in_seconds=1, version_seconds=60)
    assert compute_peak_ratio(driver, driver.validators + region) <= 1.05


def test_unlabelled_region_of_a_tenth_is_not_forgotten():
    """The check-ins drop too little for `check_in_drop`."""
    row = measure_outage("forecaster", 40_000, 7, True, 1.0, 0.1, duration_hours=1.3)
    assert row["final_loss"] < 0.02
    assert row["peak_ratio"] <= 1.05


@pytest.mark.timeout(300)
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its clusters are too indistinct")
def test_unlabelled_region_with_indistinct_updates_is_not_forgotten():
    row = measure_outage("recurrent", 30_000, 113, True, 1.0, 0.1, duration_hours=1.5)
    assert row["peak_ratio"] <= 1.05


def test_departed_cohort_is_named_and_awaited_for_an_hour():
    driver, _ = start_outage("region")
    driver.run_fleet(HOUR - 120, version_seconds=60)
    version = driver.metadata.inference_version
    assert get_hold(driver.metadata)[:2] == ("rare_cohort", "cohort:region")
    driver.run_fleet(HOUR / 2, version_seconds=60)
    assert driver.metadata.inference_version > version + 50


def test_returned_cohort_ends_the_wait():
    driver, region = start_outage("region")
    driver.get_loss = lambda _, version: 0.99**version
    driver.run_fleet(600, version_seconds=60)
    assert driver.metadata.version - driver.metadata.inference_version >= 8
    driver.validators = driver.validators + region
    driver.run_fleet(900, check_in_seconds=1, version_seconds=60)
    assert driver.metadata.version - driver.metadata.inference_version <= 3


class RegionalProbedFleet(ProbedFleet):
    """While `has_region`, every third job is that of a device in the cohort `region`."""

    has_region = True

    def start_job(self, device_id):
        is_member = self.has_region and int(device_id.removeprefix("meter-")) % 3 == 0
        cohort = "region" if is_member else ""
        if record := build_job_record(self.state, device_id, cohort, set(), self.get_time()):
            assert self.apply_record(record)


@pytest.mark.parametrize(("has_region", "expected"), [(True, "accepted"), (False, "cancelled")])
def test_probes_without_a_departed_cohort_accept_nothing(has_region, expected):
    fleet = RegionalProbedFleet()
    while not fleet.state.inference_version:
        fleet.train_version()
    fleet.has_region, decision_count = has_region, fleet.state.gate.decision_count
    fleet.train_versions(30)
    assert fleet.state.gate.decisions[decision_count].reason == expected
