import math

import numpy as np
import pytest
from numpy.testing import assert_allclose

from fedpace.policy.blocks import MAX_FACTOR_SIZE, create_blocks
from fedpace.policy.history import get_snapshots, store_snapshot, sum_base_offsets
from fedpace.policy.interface import StepContext
from fedpace.policy.orthogonalization import orthogonalize_matrix
from fedpace.released.policies.fedpace_1.curvature import compute_square_root
from fedpace.released.policies.fedpace_1.quantiles import add_to_histogram, get_quantile
from tests.policy.driver import PolicyDriver


@pytest.mark.parametrize(
    ("shapes", "expected"),
    [
        (((3, 2), (2,)), [[0, 1], [2, 3], [4, 5], [6, 7]]),  # Keras: outputs last.
        (((2, 3), (2,)), [[0, 3], [1, 4], [2, 5], [6, 7]]),  # PyTorch: outputs first.
        (((2,), (2, 3)), [[2, 5], [3, 6], [4, 7], [0, 1]]),  # safetensors sorts the bias first.
        (((2, 1, 1, 3),), [[0, 3], [1, 4], [2, 5]]),  # A kernel without a bias.
    ],
)
def test_block_has_inputs_as_rows_and_bias_as_last_row(shapes, expected):
    (block,) = create_blocks(shapes)
    assert block.tolist() == expected


def test_square_layer_follows_layout_of_other_layers():
    square, _ = create_blocks(((2, 2), (2,), (2, 3), (3,)))
    assert square.tolist() == [[0, 1], [2, 3], [4, 5]]


def test_blocks_cover_each_parameter_once():
    shapes = ((600, 300), (600,), (600,), (), (5000, 4), (4,), (4, 4), (3, 3, 8, 16))
    blocks = create_blocks(shapes)
    indexes = np.sort(np.concatenate([block.ravel() for block in blocks]))
    assert (indexes == np.arange(sum(map(math.prod, shapes)))).all()
    assert max(min(block.shape) for block in blocks) <= MAX_FACTOR_SIZE


def test_orthogonalization_equalizes_singular_values():
    diagonal = orthogonalize_matrix(np.eye(4, 3) * [100, -10, 1]).diagonal()
    assert (np.abs(diagonal * [1, -1, 1] - 0.95) < 0.28).all()


def test_orthogonal_step_is_relative_to_weights():
    driver = PolicyDriver("fedbuff", [1, 7], optimizer="orthogonal", learning_rate=0.1)
    # The weights' root mean square is 5, and so is that of [7, -1].
    assert_allclose(driver.apply_updates([[7000, -1000]]).parameters, [1.7, 6.9], rtol=1e-6)


@pytest.mark.parametrize("rank", [0, 1, 5, 200])
def test_square_root_squares_to_matrix(rank):
    samples = np.random.default_rng(0).normal(size=(100, rank))
    matrix = samples @ samples.T
    root = compute_square_root(matrix)
    assert np.linalg.norm(root @ root - matrix) < 1e-3 * max(1, np.linalg.norm(matrix))


def test_quantile_is_within_one_bin():
    state, values = {}, np.linspace(1, 1000, 1000)
    add_to_histogram(state, "values", values, np.ones(1000))
    assert_allclose([get_quantile(state["values"], p) for p in (0.1, 0.5)], [100, 500], rtol=0.02)


def test_history_interpolates_linear_path_exactly_from_few_snapshots():
    state, staleness = {}, np.array([0, 1, 37, 499, 500])
    for version in range(3, 2000):
        context = StepContext(version, 1.0, 500, ((1,),), np.array([version], np.float32))
        if version >= 503:
            offsets = sum_base_offsets(state, context, staleness, np.eye(5))
            assert_allclose(offsets[:, 0], -staleness, rtol=1e-5)
        state = store_snapshot(state, context, max_age=500)
        assert len(get_snapshots(state)) <= 2 * 9  # Two per octave.
