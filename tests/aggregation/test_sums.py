import numpy as np
import pytest

from fedpace.aggregation.sums import quantize_weights, sum_updates
from fedpace.model.encoding import compute_payload_norm


def quantize_for(updates, weights):
    return quantize_weights(weights, np.array(list(map(compute_payload_norm, updates))))


def sum_subset(updates, fixed_point, indexes):
    shifts, integers = fixed_point.update_shifts[indexes], fixed_point.integers[:, indexes]
    return sum_updates(updates[indexes], shifts, integers, updates.shape[1])


def compute_sums(updates, weights):
    fixed_point = quantize_for(updates, weights)
    return fixed_point.scale_totals(sum_subset(updates, fixed_point, np.arange(len(updates))))


def test_totals_do_not_depend_on_order_or_partition():
    generator = np.random.default_rng(0)
    updates = generator.standard_normal((200, 5000), np.float32)
    fixed_point = quantize_for(updates, generator.standard_normal((3, 200)))
    parts = np.split(generator.permutation(200), [7, 90])
    totals = sum(sum_subset(updates, fixed_point, part) for part in parts)
    assert np.array_equal(totals, sum_subset(updates, fixed_point, np.arange(200)))


@pytest.mark.parametrize("scale", [1e-36, 1e-20, 1.0, 1e20])
def test_sums_match_float64_at_any_scale(scale):
    generator = np.random.default_rng(1)
    updates = (scale * generator.standard_normal((100, 300))).astype(np.float32)
    weights = generator.uniform(-1, 1, (2, 100))
    expected = weights @ updates.astype(np.float64)
    # Each value is rounded to 2^-127 at the finest, the bottom of float32's normal range.
    assert np.abs(compute_sums(updates, weights) - expected).max() < 1e-4 * scale + 50 * 2.0**-127


def test_clipped_outlier_and_zero_update_leave_the_others_precise():
    updates = np.float32([[1e18, 0], [0, 0], [0, 1e-3], [0, 2e-3]])
    sums = compute_sums(updates, np.array([[1e-21, 1, 1, 1]]))
    assert sums[0] == pytest.approx([1e-3, 3e-3], rel=1e-6)


def test_largest_buffer_of_aligned_updates_does_not_overflow():
    updates = np.full((140_000, 1), 0.99999994, np.float32)
    assert compute_sums(updates, np.ones((1, 140_000)))[0, 0] == pytest.approx(140_000, rel=1e-6)
