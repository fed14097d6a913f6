import numpy as np
import pytest
from numpy.testing import assert_allclose

from fedpace.errors import InputError
from tests.policy.driver import PolicyDriver


@pytest.mark.parametrize(
    ("options", "expected"),
    [
        ({"discount": "constant"}, [1, 1, 1]),
        ({"discount": "polynomial"}, [1, 1 / 2, 1 / 3]),
        ({"discount": "polynomial", "exponent": 2}, [1, 1 / 16, 1 / 81]),
        ({"discount": "hinge", "hinge": 4, "slope": 0.5}, [1, 1, 1 / 3]),
    ],
)
def test_discount_matches_formula(options, expected):
    driver = PolicyDriver("fedbuff", [0], **options)
    driver.apply_updates([[1], [1], [1]], staleness=[0, 3, 8])
    assert_allclose(3 * driver.weights[0], expected)


def test_fedbuff_adds_discounted_mean():
    driver = PolicyDriver("fedbuff", [1, 1], learning_rate=0.5)
    result = driver.apply_updates([[4, 0], [0, 8]], staleness=[0, 3])
    # The mean is ([4, 0] + [0, 8] / 2) / 2 = [2, 2].
    assert_allclose(result.parameters, [2, 2])
    assert result.inference_parameters is None


def test_fedbuff_momentum_is_bias_corrected():
    driver = PolicyDriver("fedbuff", [0], momentum=0.5)
    assert_allclose(driver.apply_updates([[6]]).parameters, [6])
    # m = (0.25 * 6 + 0.5 * 3) / 0.75 = 4.
    assert_allclose(driver.apply_updates([[3]]).parameters, [10])


def test_fedbuff_adam_divides_by_root_mean_square():
    driver = PolicyDriver(
        "fedbuff", [0], optimizer="adam", momentum=0.5, second_moment_decay=0.5, learning_rate=0.1
    )
    assert_allclose(driver.apply_updates([[5]]).parameters, [0.1], rtol=1e-6)
    # m = (5 + 2 * -1) / 3 = 1 and v = (25 + 2 * 1) / 3 = 9.
    assert_allclose(driver.apply_updates([[-1]]).parameters, [0.1 + 0.1 / 3], rtol=1e-6)


def test_rate_decays_with_training_time():
    driver = PolicyDriver("fedbuff", [0], decay_per_hour=3)
    driver.apply_updates([[1]], elapsed_seconds=3600)
    # After one hour the rate is 1 / sqrt(1 + 3).
    assert_allclose(driver.apply_updates([[1]]).parameters, [1.5])


def test_inference_weights_average_over_fraction_of_training_time():
    driver = PolicyDriver("fedbuff", [0], averaging_fraction=0.5)
    assert_allclose(driver.apply_updates([[4]], elapsed_seconds=70).inference_parameters, [4])
    # The window is 40 s, so 10 s move the average a quarter of the way from 4 to 12.
    assert_allclose(driver.apply_updates([[8]], elapsed_seconds=10).inference_parameters, [6])


def test_fedasync_mixes_trained_model_from_its_base():
    driver = PolicyDriver("fedasync", [2], learning_rate=0.5, exponent=1)
    assert_allclose(driver.apply_updates([[8]]).parameters, [6])
    # The device trained from 2 to 2 - 4, and a = 0.5 / 2.
    assert_allclose(driver.apply_updates([[-4]], staleness=1).parameters, [0.75 * 6 + 0.25 * -2])


def test_fedasync_mixes_one_buffer_sequentially():
    driver = PolicyDriver("fedasync", [0], learning_rate=0.5)
    assert_allclose(driver.apply_updates([[8], [2]]).parameters, [0.5 * 4 + 0.5 * 2])


@pytest.mark.parametrize(
    "options", [{"buffer_size": 0}, {"momentum": 1}, {"optimizer": "x"}, {"learning_rate": np.nan}]
)
def test_invalid_option_is_named(options):
    with pytest.raises(InputError, match=next(iter(options))):
        PolicyDriver("fedbuff", [0], **options)
