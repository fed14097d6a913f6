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


@pytest.mark.parametrize("seed", range(3))
def test_gains_of_tiny_losses_do_not_serve_a_rise_of_the_mean(seed):
    assert HeavyTailDriver(1.03, seed).compute_final_ratio() <= 1.05


@pytest.mark.parametrize("seed", range(3))
def test_gain_of_the_few_large_losses_is_served(seed):
    assert HeavyTailDriver(0.97, seed).compute_final_ratio() <= 0.85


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
