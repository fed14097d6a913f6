"""Validation of a fitted classifier, whose mean loss comes from a few misclassified rows."""

import random

import pytest

from fedpace.serving.estimates import LossPair, estimate_paired_losses
from tests.support.validation import GateDriver, create_validators


class HeavyTailDriver(GateDriver):
    """Each version lowers the tiny losses by 20%, and multiplies the large ones by `tail_ratio`.

    One report in 20 has a large loss. Those make up 98% of the mean, and later more.
    """

    def __init__(self, tail_ratio, seed):
        super().__init__(create_validators(2000), None, seed=seed)
        self._tail_ratio = tail_ratio

    def compute_losses(self, validator, trial):
        generator = self._generator
        if generator.random() < 0.05:
            loss, ratio, noise = generator.expovariate(1), self._tail_ratio, 0.3
        else:
            loss, ratio, noise = 10 ** generator.uniform(-7, -2), 0.8, 0.1
        return [
            loss * ratio**version * generator.lognormvariate(0, noise)
            for version in (trial.served_version, trial.candidate.version)
        ]

    def compute_final_ratio(self):
        """Return the served loss after 24 versions, over the initial one."""
        self.check_in(self.validators[0])
        self.run_fleet(7200, check_in_seconds=1, version_seconds=300)
        return self._tail_ratio**self.metadata.inference_version


# With the last three seeds, a trial of under 80 reports would accept a worse candidate.
@pytest.mark.parametrize("seed", [0, 1, 2, 17, 29, 64])
def test_gains_of_tiny_losses_do_not_serve_a_rise_of_the_mean(seed):
    assert HeavyTailDriver(1.03, seed).compute_final_ratio() <= 1.05


@pytest.mark.parametrize("seed", range(3))
def test_gain_of_the_few_large_losses_is_served(seed):
    assert HeavyTailDriver(0.97, seed).compute_final_ratio() <= 0.85


class RareHolderDriver(GateDriver):
    """One report in 50 has two thirds of the loss. The mean rises by 8%, and the rest falls 10%."""

    def compute_losses(self, validator, trial):
        generator = self._generator
        scale, ratio = (100, 1.168) if generator.random() < 0.02 else (1, 0.9)
        loss = scale * generator.expovariate(1)
        return [item * generator.lognormvariate(0, 0.2) for item in (loss, ratio * loss)]


_MISSED_TAIL = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a first sample of 375 reports can lack the tail"
)


@pytest.mark.parametrize("seed", [*range(8), pytest.param(16, marks=_MISSED_TAIL)])
def test_first_trial_awaits_the_devices_that_hold_the_loss(seed):
    """Of the seeds 0 to 39, only 16 serves the worse candidate."""
    driver = RareHolderDriver(create_validators(3000), None, seed=seed)
    driver.check_in(driver.validators[0])
    driver.publish_version()
    driver.run_fleet(900, check_in_seconds=1)
    assert driver.served_versions == [0]


@pytest.mark.parametrize("seed", range(6))
def test_small_trials_of_large_gains_do_not_rule_out_a_tail(seed):
    class ConvergingDriver(RareHolderDriver):
        def compute_losses(self, validator, trial):
            losses = super().compute_losses(validator, trial)
            if trial.candidate.version > 2:
                return losses
            return [1000 * losses[1] ** 0.1 / 10**version for version in (0, 1)]

    driver = ConvergingDriver(create_validators(3000), None, seed=seed)
    driver.check_in(driver.validators[0])
    for duration_seconds in (300, 300, 700):
        driver.publish_version()
        driver.run_fleet(duration_seconds, check_in_seconds=1)
    assert driver.served_versions == [0, 1, 2]


def create_pairs(losses):
    generator = random.Random(0)
    return [LossPair(1.0, loss, loss * generator.uniform(0.8, 1.2)) for loss in losses]


@pytest.mark.parametrize(
    ("large_losses", "known_loss", "expected_count"),
    [([1e-3, 0.1, 2.0], 0.0, 23), ([2.0], 0.05, 21), ([2.0], 0.0, 20), ([0.1, 2.0, 1e9], 0.05, 22)],
    ids=["continuous_tail", "known_mean", "isolated", "defect_beyond_the_tail"],
)
def test_large_loss_is_absurd_only_if_it_is_far_from_all_valid_ones(
    large_losses, known_loss, expected_count
):
    pairs = create_pairs([1e-6] * 20 + large_losses)
    assert estimate_paired_losses(pairs, known_loss).estimate.report_count == expected_count


class RareErrorDriver(GateDriver):
    """Version 0 is untrained, version 1 has the mean loss 0.056, and later ones have 25% less.

    With `has_heavy_tail`, one report in 20 has a misclassified row, and those hold 90% of the loss.
    Each model's loss has independent exponential noise.
    """

    def __init__(self, has_heavy_tail, seed):
        super().__init__(create_validators(2000), None, seed=seed)
        self._has_heavy_tail = has_heavy_tail

    def compute_losses(self, validator, trial):
        generator, scale = self._generator, 1.0
        if self._has_heavy_tail:
            scale = generator.expovariate(1 / (18.1 if generator.random() < 0.05 else 0.1))
        return [
            (0.056 if version == 1 else 0.042) * scale * generator.expovariate(1)
            if version
            else generator.gauss(3, 0.1)
            for version in (trial.served_version, trial.candidate.version)
        ]


_HEAVY_TAIL = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the pooled mean's standard error hides the gain"
)


def assert_gain_is_served(has_heavy_tail, seed, version_count):
    """The versions are five minutes apart."""
    driver = RareErrorDriver(has_heavy_tail, seed)
    driver.run_trial(600)
    while driver.metadata.inference_version == 1 and driver.metadata.version <= version_count:
        driver.run_fleet(301, check_in_seconds=1, version_seconds=300)
    reasons = {item.reason for item in driver.gate.decisions}
    # `pytest.fail` raises no AssertionError, so the xfail mark does not cover other causes.
    if driver.served_versions[:2] != [0, 1] or not reasons <= {"accepted", "not_better"}:
        pytest.fail(f"seed={seed}: served_versions={driver.served_versions}, reasons={reasons}")
    assert driver.metadata.inference_version > 1, f"seed={seed} still serves version 1"


def test_gain_of_25_percent_is_served_within_36_versions():
    for seed in range(12):
        assert_gain_is_served(False, seed, 36)


@_HEAVY_TAIL
def test_heavy_tailed_gain_of_25_percent_is_served_within_72_versions():
    """A power of 95% needs 12,600 reports, and `max_reports_per_hour` allows 18,000."""
    for seed in range(12):
        assert_gain_is_served(True, seed, 72)
