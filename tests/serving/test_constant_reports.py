"""Validators whose firmware claims a gain in every trial, and ones that really gain."""

import random

import pytest

from tests.support.validation import GateDriver, create_validators

HOUR = 3600


def compute_true_loss(version):
    """Training overfits from version 10 on."""
    return 0.9 ** min(version, 10) * 1.01 ** max(version - 10, 0)


def create_constant(served_loss, candidate_loss, noise):
    return lambda generator, *_: [
        x * generator.gauss(1, noise) for x in (served_loss, candidate_loss)
    ]


def halve_candidate(generator, served_loss, candidate_loss):
    return [served_loss, candidate_loss / 2]


@pytest.mark.parametrize(
    ("device_count", "modulus", "falsify_losses"),
    [
        (40, 5, create_constant(1.0, 0.6, 0.01)),
        (500, 5, create_constant(1.0, 0.6, 0.1)),
        (500, 3, create_constant(9.0, 8.5, 0.01)),
        (40, 5, halve_candidate),
        (40, 3, create_constant(0.4, 0.36, 0.01)),
    ],
    ids=["constant", "noisy", "third", "proportional", "small_gain_of_a_third"],
)
def test_false_gains_excuse_no_regression(device_count, modulus, falsify_losses):
    fleet, generator = create_validators(device_count), random.Random(0)
    levels = {item: generator.lognormvariate(0, 0.5) for item in fleet}
    faulty = set(fleet[::modulus])

    class FaultyDriver(GateDriver):
        def compute_losses(self, validator, trial):
            losses = super().compute_losses(validator, trial)
            return falsify_losses(generator, *losses) if validator in faulty else losses

    driver = FaultyDriver(fleet, lambda item, version: levels[item] * compute_true_loss(version))
    driver.check_in(fleet[0])
    driver.run_fleet(3 * HOUR, check_in_seconds=5, version_seconds=180)
    assert compute_true_loss(driver.metadata.inference_version) <= 1.05 * compute_true_loss(10)


@pytest.mark.parametrize("device_count", [40, 500])
def test_lasting_gains_of_a_minority_are_served(device_count):
    fleet = create_validators(device_count)
    minority = set(fleet[::5])
    driver = GateDriver(fleet, lambda item, version: 1 + 20 * 0.95**version * (item in minority))
    driver.check_in(fleet[0])
    driver.run_fleet(2 * HOUR, check_in_seconds=5, version_seconds=180)
    assert driver.metadata.version - driver.metadata.inference_version <= 3


@pytest.mark.parametrize("device_count", [8, 40, 500])
def test_recurring_gain_of_a_minority_is_served(device_count):
    """Version 10 n + 2 fits the season that begins at version 10 n, at a small cost to the rest."""
    fleet = create_validators(device_count)
    minority = set(fleet[::4])

    def get_loss(validator, version):
        is_fitted = version >= driver.metadata.version // 10 * 10 + 2
        return (0.1 if is_fitted else 1.1) if validator in minority else 0.1 + 0.001 * is_fitted

    driver = GateDriver(fleet, get_loss, noise=0.002)
    driver.check_in(fleet[0])
    driver.run_fleet(39.5 * 900, check_in_seconds=10, version_seconds=900)
    assert {version // 10 for version in driver.served_versions[1:]} == {0, 1, 2, 3}


def run_drifting_minority(cost, hours):
    """Each version fits the minority's data of its time, and `cost` is what the rest reports."""
    fleet = create_validators(40)
    minority = set(fleet[::4])

    def get_loss(validator, version):
        is_fitted = version > driver.metadata.inference_version
        return (0.1 if is_fitted else 1.1) if validator in minority else 0.1 + cost * is_fitted

    driver = GateDriver(fleet, get_loss, noise=0.002)
    driver.check_in(fleet[0])
    driver.run_fleet(hours * HOUR, check_in_seconds=10, version_seconds=900)
    return driver


_ADDED_COST = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the costs to the rest count as if they added up"
)


@pytest.mark.parametrize(
    ("cost", "min_count"), [(0.001, 2), (0.0001, 7), pytest.param(0.001, 7, marks=_ADDED_COST)]
)
def test_gain_that_recurs_in_the_next_trial_is_served(cost, min_count):
    assert len(run_drifting_minority(cost, 2).served_versions[1:]) >= min_count


@pytest.mark.parametrize("device_count", [40, 200])
def test_false_gain_is_remembered_while_its_devices_are_offline(device_count):
    fleet = create_validators(device_count)
    faulty = set(fleet[::5])
    honest = [item for item in fleet if item not in faulty]

    class FaultyDriver(GateDriver):
        def compute_losses(self, validator, trial):
            return [1.0, 0.6] if validator in faulty else super().compute_losses(validator, trial)

    driver = FaultyDriver(fleet, lambda _, version: compute_true_loss(version))
    driver.check_in(fleet[0])
    for validators, hours in [(fleet, 1), (honest, 4), (fleet, 3)]:
        driver.validators = validators
        driver.run_fleet(hours * HOUR, check_in_seconds=5, version_seconds=900)
        assert (1.0, 0.6) in [item[:2] for item in driver.gate.accepted_constants]
    assert compute_true_loss(driver.metadata.inference_version) <= 1.05 * compute_true_loss(10)


def test_false_gain_excuses_no_slow_rise_of_the_largest_losses():
    """From version 5 on, a tenth with 40 times the others' loss gets worse, and the others gain."""
    fleet, generator = create_validators(200), random.Random(1)
    faulty, holders = set(fleet[::5]), set(fleet[1::10])
    levels = {item: generator.lognormvariate(0, 0.2) for item in fleet}
    falsify_losses = create_constant(1.0, 0.6, 0.01)

    def get_loss(validator, version):
        level, ratio = (40, 1.003) if validator in holders else (1, 0.995)
        return levels[validator] * level * 0.9 ** min(version, 5) * ratio ** max(version - 5, 0)

    class FaultyDriver(GateDriver):
        def compute_losses(self, validator, trial):
            if validator in faulty:
                return falsify_losses(generator)
            return super().compute_losses(validator, trial)

    driver = FaultyDriver(fleet, get_loss, noise=0.001, max_reports_per_hour=1e8)
    driver.check_in(fleet[0])
    driver.run_fleet(6 * HOUR, check_in_seconds=1, version_seconds=360)
    served_loss, lowest_loss = (
        sum(get_loss(item, version) for item in fleet)
        for version in (driver.metadata.inference_version, 5)
    )
    assert served_loss <= 1.05 * lowest_loss
