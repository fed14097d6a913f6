"""The checks by which `fedpace-3` chooses its served weights, and its step scale."""

import hashlib

import numpy as np
import pytest

from fedpace.released.policies.fedpace_3.layout import compute_step_scale
from fedpace.released.policies.fedpace_3.majority import compare_medians
from fedpace.released.policies.fedpace_3.reports import initialize_reports
from tests.policy.driver import PolicyDriver


def serve_rising_norms(slope, has_rare_tail):
    """Return the served models of a fleet whose mean update is `slope` of its doubling norms."""
    generator = np.random.default_rng(0)
    driver, served = PolicyDriver("fedpace-3", 100 * generator.normal(size=16)), []
    for version in range(60):
        noise = generator.normal(size=(25, 16))
        deltas = (np.vstack([noise, -noise]) + slope) * (2 if version > 3 else 1)
        deltas[[version % 25, version % 25 + 25]] *= 20 if has_rare_tail and version % 2 else 1
        driver.apply_updates(deltas)
        served.append(driver.served.tobytes())
    return served


@pytest.mark.parametrize(
    ("slope", "has_rare_tail", "is_accepted"),
    [(0.003, True, False), (0.003, False, True), (0.1, True, True)],
)
def test_rare_diverging_jobs_invalidate_only_a_small_slope(slope, has_rare_tail, is_accepted):
    assert (len(set(serve_rising_norms(slope, has_rare_tail))) > 1) == is_accepted


def test_slope_decisions_have_same_bits_on_every_machine():
    served = [b"".join(serve_rising_norms(slope, True)) for slope in (0.007, 0.014)]
    assert hashlib.sha256(b"".join(served)).hexdigest()[:16] == "6eef3478323c7ecb"


@pytest.mark.parametrize(
    ("minority_losses", "expected"), [((2.0, 1.8), 4), ((2.0, 0.2), 1), ((0.05, 0.03), 1)]
)
def test_median_counts_only_beside_a_dominant_loss_that_barely_falls(minority_losses, expected):
    totals = np.zeros((2, 1, 100), np.float32)
    totals[:, 0, :70], totals[:, 0, 70:] = [[0.001], [0.004]], np.reshape(minority_losses, (2, 1))
    table = initialize_reports()._replace(
        devices=np.arange(100),
        staleness=np.arange(100) % 10,
        totals=totals,
        counts=np.ones_like(totals),
    )
    assert compare_medians(table, 0, 1).estimate == pytest.approx(expected)


def test_offset_values_have_the_step_scale_of_centred_ones():
    values, is_updated = np.float32(np.random.default_rng(0).normal(size=128)), np.ones(128, bool)
    expected, actual = (
        compute_step_scale(((8, 16),), values + offset, is_updated) for offset in (0, 230)
    )
    assert actual == pytest.approx(expected, rel=0.3)
