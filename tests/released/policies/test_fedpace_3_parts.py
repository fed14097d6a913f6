"""Each part of the default policy alone."""

import numpy as np
import pytest
from numpy.testing import assert_allclose, assert_array_equal

from fedpace.policy.parts import load_part, store_part
from fedpace.policy.recent import (
    append_recent,
    compute_quantiles,
    limit_outliers,
)
from fedpace.released.policies.fedpace_3 import rate, reversal
from fedpace.released.policies.fedpace_3.constraints import apply_step_where_updated, tie_steps
from fedpace.released.policies.fedpace_3.eigenbasis import (
    orthonormalize_columns,
    refine_basis,
    select_basis_sizes,
)


def test_part_survives_storage():
    part = reversal.ReversalState(np.empty(0), np.ones(3, np.float32), 0.5, 0.25)
    loaded = load_part(store_part("part", part), "part", reversal.ReversalState)
    for actual, expected in zip(loaded, part, strict=True):
        assert_array_equal(actual, expected, strict=True)


def test_burst_adds_at_most_eight_recent_values():
    recent = append_recent(np.zeros(64), np.ones(15_000), 64)
    assert (len(recent), recent.sum()) == (64, 8)
    assert compute_quantiles(recent, 0.5, 1.0) == [0, 1]


def test_outlier_is_limited_to_ten_medians():
    assert limit_outliers(np.array([1, 2, 1e300])).tolist() == [1, 2, 20]


def test_orthonormal_columns_are_those_of_the_qr_decomposition():
    matrix = np.random.default_rng(0).normal(size=(9, 9))
    expected, triangle = np.linalg.qr(matrix)
    assert_allclose(
        orthonormalize_columns(matrix), expected * np.sign(triangle.diagonal()), atol=1e-12
    )


def test_basis_converges_to_the_eigenvectors():
    rotation = np.linalg.qr(np.random.default_rng(0).normal(size=(4, 4)))[0]
    covariance = np.float32(rotation * [27, 9, 3, 1] @ rotation.T)
    basis = np.eye(4, dtype=np.float32)
    for _ in range(20):
        basis = refine_basis(basis, covariance, 1e9)
    assert_allclose(np.abs(rotation.T @ basis), np.eye(4), atol=1e-4)


def test_thin_blocks_lose_their_long_basis_first():
    sizes = select_basis_sizes(((200, 2),) * 8 + ((30, 30),))
    assert sizes == ((2, 0),) * 8 + ((30, 30),)


def test_value_without_update_keeps_its_sign_bit():
    values = np.array([-0.0, 1], np.float32)
    moved = apply_step_where_updated(values, np.ones(2, np.float32), np.array([False, True]))
    assert moved.tobytes() == np.array([-0.0, 2], np.float32).tobytes()


def test_only_tensors_with_equal_values_and_updates_are_tied():
    values, updates = np.float32([1, 1, 1, 2]), np.float32([5, 5, 6, 5])
    steps = tie_steps(((1,),) * 4, values, updates, np.float32([1, 2, 3, 4]))
    assert steps.tolist() == [1, 1, 3, 4]


@pytest.mark.parametrize(
    ("distance", "base_distance", "expected"),
    [
        (None, 0.0, 0.1 * 2 / 2),  # The age of 105 halves the rate.
        (0.25, 0.0, 0.1 * (4 * 0.25) / 2),
        (None, 0.6 * 2 / 2, 0.1 * 2 / 2 / 2),  # At the trust radius.
    ],
)
def test_step_size_follows_its_formula(distance, base_distance, expected):
    state = rate.RateState(age=105, weight_size=2.0)
    size = rate.compute_step_size(
        state, 0.1, distance=distance, base_distance=base_distance, width_share=0.0
    )
    assert size == pytest.approx(expected)


def test_step_approaches_but_never_exceeds_a_newton_step():
    sizes = [rate.limit_step_size(rate.RateState(), size, 10.0) for size in (1e-4, 1e4)]
    assert sizes == pytest.approx([1e-4, 0.1], rel=1e-5)


def test_only_very_small_fleets_take_plain_steps():
    assert [rate.compute_plain_share(count) for count in (5, 8, 12, 16, 1000)] == [1, 1, 0.5, 0, 0]


def run_periods(*losses):
    """Return the last state, and the verdict of each period. The model is the period's index."""
    state, verdicts = reversal.initialize_reversal(np.zeros(1)), []
    for index, loss in enumerate(losses):
        for _ in range(32):
            state, verdict = reversal.advance_reversal(state, np.full(8, loss), np.full(1, index))
        verdicts.append(verdict.name)
    return state, verdicts


def test_reversal_returns_to_the_period_with_the_lowest_loss():
    state, verdicts = run_periods(2.0, 1.0, 1.1, 1.2, 1.1, 1.2, 1.2)
    assert verdicts == ["CONTINUE"] * 3 + ["SETTLE", "CONTINUE", "SETTLE", "REVERSE"]
    assert state.best_average == [1]


@pytest.mark.parametrize(("loss", "expected"), [(1.1, "CONTINUE"), (1.9, "DRIFT")])
def test_loss_that_stays_high_after_a_reversal_is_drift(loss, expected):
    assert run_periods(1.0, 2.0, 2.0, loss)[1] == ["CONTINUE", "SETTLE", "REVERSE", expected]
