import math
import os
import platform
import subprocess
import sys

import numpy as np
import pytest

from fedpace.model import arithmetic

DIGEST_SCRIPT = """
import hashlib, numpy as np
from fedpace.aggregation.sums import quantize_weights, sum_updates
from fedpace.model import arithmetic
values = np.random.default_rng(0).integers(1, 2**24, (193, 192)).astype(np.float32) / 2**20
fixed_point = quantize_weights(np.float64(values.T[:3]), np.full(193, 256.0))
results = [
    arithmetic.multiply_matrices(values, values.T),
    arithmetic.compute_power(values, -0.37),
    arithmetic.sum_rows(values),
    sum_updates(values, fixed_point.update_shifts, fixed_point.integers, 192),
]
print(hashlib.sha256(b"".join(result.tobytes() for result in results)).hexdigest())
"""
EXPECTED_DIGEST = "d0d3c28cb165c6b8478e6c3a94d3110989322fea95d0759c98dccb7b37e310dc"
ENVIRONMENTS = [{}, {"OPENBLAS_NUM_THREADS": "2"}]
if platform.machine() == "x86_64":
    ENVIRONMENTS += [
        {"OPENBLAS_CORETYPE": None, "NPY_DISABLE_CPU_FEATURES": None},  # This CPU's own kernels.
        {"OPENBLAS_CORETYPE": "Nehalem"},
        {"OPENBLAS_CORETYPE": "Sandybridge", "NPY_DISABLE_CPU_FEATURES": "X86_V3 X86_V4"},
    ]


@pytest.mark.parametrize("environment", ENVIRONMENTS, ids=str)
def test_results_have_the_same_bits_in_every_environment(environment):
    """The digest is pinned: if it changes, stored histories no longer replay."""
    variables = {name: value for name, value in {**os.environ, **environment}.items() if value}
    output = subprocess.check_output(
        [sys.executable, "-c", DIGEST_SCRIPT], env=variables, text=True
    )
    assert output.strip() == EXPECTED_DIGEST


def test_matrix_product_is_close_to_float64():
    left, right = np.random.default_rng(0).standard_normal((2, 200, 200))
    error = arithmetic.multiply_matrices(left, right) - left @ right
    assert np.linalg.norm(error) < 1e-5 * np.linalg.norm(left @ right)


def test_operands_that_share_memory_give_the_same_bits_as_copies():
    matrix = np.random.default_rng(0).standard_normal((9, 9))
    pairs = [
        (matrix, matrix),
        (matrix, matrix.T),
        (matrix[:4], matrix[:4].T),
        (matrix[:4], matrix[:5].T),
        (matrix[:4], matrix[4:8].T),
    ]
    for left, right in pairs:
        expected = arithmetic.multiply_matrices(left.copy(), right.copy())
        assert arithmetic.multiply_matrices(left, right).tobytes() == expected.tobytes()


def test_sums_keep_their_input_and_ignore_its_memory_order():
    matrix = np.random.default_rng(0).standard_normal((37, 11))
    column_major = np.asfortranarray(matrix)
    assert arithmetic.sum_values(column_major) == arithmetic.sum_values(matrix)
    assert arithmetic.compute_norm(column_major) == arithmetic.compute_norm(matrix)
    assert np.array_equal(column_major, matrix)


def test_product_with_a_zero_matrix_is_zero():
    assert not arithmetic.multiply_matrices(np.zeros((2, 3)), np.ones((3, 2))).any()


@pytest.mark.parametrize("value", [1e-30, 0.3, 0.7071, 1.0, 1.5, 540.0, 1e30])
def test_transcendental_functions_match_the_standard_library(value):
    assert arithmetic.compute_logarithm(value) == pytest.approx(math.log(value), rel=1e-14)
    assert arithmetic.compute_power(value, -0.5) == pytest.approx(value**-0.5, rel=1e-12)


@pytest.mark.parametrize("count", [0, 1, 2, 7, 64])
def test_sum_includes_every_element(count):
    assert arithmetic.sum_values(np.arange(1, count + 1)) == count * (count + 1) / 2


@pytest.mark.parametrize("shape", [(65_537,), (131_072,), (524_289,), (701, 999)])
def test_long_dot_product_has_the_bits_of_the_sum_of_its_products(shape):
    left, right = np.random.default_rng(0).standard_normal((2, *shape), np.float32)
    expected = arithmetic.sum_values(left.T.astype(np.float64) * right.T)
    assert arithmetic.compute_dot(left.T, right.T) == expected
