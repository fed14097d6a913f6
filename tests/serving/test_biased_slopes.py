"""Slopes that faulty firmware or a local optimizer has biased, and those of a valid minority."""

import numpy as np
import pytest
from msgspec.structs import replace

from fedpace.serving.arms import estimate_arm_slopes
from fedpace.serving.estimates import ArmValue, estimate_arm_losses
from fedpace.serving.groups import is_majority_harmed
from fedpace.serving.sample import Response
from fedpace.serving.state import Invitation, Observation, ServingGate
from tests.serving.test_probes import DEVICE_COUNT, ProbedFleet
from tests.support.record_clock import BlockingRecordClock

_FEW_NORMS = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="six devices per arm do not show that norms fall"
)


def create_arms(*, others_slope=0.0, cluster_loss=None, cluster_norms=(1, 1, 1), arm_size=30):
    """A fifth of each arm's devices have a cosine of -0.8, and the others a deviation of 0.05."""
    generator, arms = np.random.default_rng(0), []
    for arm, cluster_norm in enumerate(cluster_norms):
        arms.append([])
        for index in range(arm_size):
            is_member = index % 5 == 0
            norm, cosine = (cluster_norm, -0.8) if is_member else (1.0, others_slope)
            observation = Observation(
                1.0,
                slope=norm * generator.normal(cosine, 0.05),
                norm=norm,
                training_loss=cluster_loss and (cluster_loss if is_member else 1.0),
            )
            invitation = Invitation(f"meter-{index}", 0.0, 0, 1.0, False, arm=arm)
            arms[-1].append(Response(1.0, invitation, observation))
    return arms


@pytest.mark.parametrize("options", [{}, {"cluster_loss": 1.0}, {"cluster_norms": (2.0, 1.0, 0.1)}])
def test_cluster_that_holds_the_gain_does_not_bias_the_typical_slope(options):
    slopes = estimate_arm_slopes(create_arms(others_slope=0.02, **options))
    assert slopes.is_contested
    assert slopes.mean.value == pytest.approx(0.8 * 0.02 - 0.2 * 0.8, abs=0.02)
    assert slopes.typical.get_lower_bound(2.0) > 0


@pytest.mark.parametrize(
    "options",
    [
        {"others_slope": -0.3},
        {"cluster_loss": 10.0},
        pytest.param({"cluster_norms": (8.0, 5.0, 2.0)}, marks=_FEW_NORMS),
        {"cluster_norms": (8.0, 5.0, 2.0), "arm_size": 60},
    ],
    ids=["shared_gain", "large_losses", "falling_norms", "falling_norms_of_large_arms"],
)
def test_cluster_of_a_valid_minority_is_not_contested(options):
    assert not estimate_arm_slopes(create_arms(**options)).is_contested


@pytest.mark.timeout(20)
@pytest.mark.parametrize(
    "slow_norms",
    [
        pytest.param((2.8, 2.2, 1.6), id="large_norms"),
        pytest.param(
            (2.0, 1.6, 1.2),
            id="moderate_norms",
            marks=pytest.mark.xfail(
                strict=True,
                raises=AssertionError,
                reason="below 1.8 times the others' norm, slow devices form a suspect cluster",
            ),
        ),
    ],
)
def test_gain_of_only_the_slow_devices_counts_without_losses(slow_norms):
    """The slow fifth's norms fall by about 40% along the line, and the others' slopes are noise."""
    arms = [
        [item._replace(has_long_delay=index % 5 == 0) for index, item in enumerate(arm)]
        for arm in create_arms(cluster_norms=slow_norms, arm_size=60)
    ]
    slopes = estimate_arm_slopes(arms)
    assert not slopes.is_contested
    assert slopes.mean.get_upper_bound(2.0) < 0


@pytest.mark.parametrize("others_slope", [-0.05, -0.2])
@pytest.mark.parametrize(("cluster_loss", "has_gain"), [(None, False), (1.0, True)])
def test_smaller_gain_of_the_others_counts_only_if_losses_can_refute_it(
    others_slope, cluster_loss, has_gain
):
    slopes = estimate_arm_slopes(create_arms(others_slope=others_slope, cluster_loss=cluster_loss))
    assert slopes.is_contested
    assert (slopes.typical.get_upper_bound(2.0) < 0) == has_gain


def create_approaching_arms(cluster_slopes):
    """A steady error moves the model, so its slope shrinks. It also biases the others' slopes."""
    arms = create_arms(others_slope=-0.05)
    for arm, slope in zip(arms, cluster_slopes, strict=True):
        for item in arm[::5]:
            item.observation.slope += slope + 0.8
    return arms


@pytest.mark.parametrize(
    "cluster_slopes",
    [
        pytest.param((-0.5, -0.27, -0.22), id="distant_in_one_arm"),
        pytest.param(
            (-0.2, -0.2, -0.2),
            id="distant_in_no_arm",
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="valid slopes can be as skewed"
            ),
        ),
    ],
)
def test_steady_error_without_losses_shows_no_gain(cluster_slopes):
    slopes = estimate_arm_slopes(create_approaching_arms(cluster_slopes))
    assert slopes.typical.get_upper_bound(2.0) >= 0


@pytest.mark.parametrize(
    ("cluster_slopes", "is_contested"), [((-0.05, -0.8, -0.8), False), ((-0.8, -0.8, -0.8), True)]
)
def test_cluster_without_losses_is_suspect_only_if_the_served_arm_has_it(
    cluster_slopes, is_contested
):
    slopes = estimate_arm_slopes(create_approaching_arms(cluster_slopes))
    assert slopes.is_contested == is_contested


def test_cluster_of_the_later_arms_stays_suspect_if_the_others_do_not_gain():
    arms = create_arms(others_slope=0.02)
    for item in arms[0][::5]:
        item.observation.slope += 0.82
    assert estimate_arm_slopes(arms).is_contested


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the narrow arm sets every margin")
def test_wide_outer_arms_have_no_suspect_cluster():
    """Every arm is normal. The candidate overshoots, and the devices' curvatures differ."""
    generator, arms = np.random.default_rng(0), create_arms(arm_size=40)
    for arm, mean, deviation in zip(arms, (-0.4, -0.04, 0.25), (0.25, 0.04, 0.25), strict=True):
        for item in arm:
            item.observation.slope = generator.normal(mean, deviation)
    assert not estimate_arm_slopes(arms).is_contested


class SignFleet(BlockingRecordClock, ProbedFleet):
    """Every job moves the first value up by the same step, also beyond its optimum of 1."""

    def __init__(self, seed):
        super().__init__()
        self._generator = np.random.default_rng(seed)

    @staticmethod
    def compute_loss(weights):
        error = 1 - float(weights[0])
        return 1 + (5 * error * error if error > 0 else -0.1 * error)

    def train_version(self):
        version, loss = self.state.version, self.compute_loss(self.read_checkpoint().training)
        names = [f"meter-{index}" for index in range(DEVICE_COUNT)]
        for name in names:
            self.start_job(name)
        updates = self._generator.normal([0.02, 0, 0, 0], [0.002, 0, 0, 0], (DEVICE_COUNT, 4))
        segment = self.prepare_segment(
            [(name, version, item) for name, item in zip(names, updates, strict=True)]
        )
        headers = [
            replace(header, training_loss=loss * self._generator.uniform(0.7, 1.3))
            for header in segment.headers
        ]
        assert self.apply_record(replace(segment, headers=headers))
        self.publish_version()


class SlowSignFleet(SignFleet):
    """The record of a sampled job takes a second too, so versions are further apart."""

    get_time = ProbedFleet.get_time


_LAGGING_LEVEL = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="small rises add up before the loss level shows them"
)


@pytest.mark.parametrize(
    ("fleet_type", "seed"),
    [
        *((SignFleet, seed) for seed in range(3)),
        (SlowSignFleet, 0),
        pytest.param(SlowSignFleet, 1, marks=_LAGGING_LEVEL),
        (SlowSignFleet, 2),
    ],
)
def test_confirmed_slopes_do_not_serve_a_slow_rise_of_the_training_loss(fleet_type, seed):
    fleet, losses = fleet_type(seed), []
    for _ in range(300):
        fleet.train_version()
        losses.append(fleet.compute_loss(fleet.read_served_weights()))
    assert min(losses) < 1.1 < 1.2 < fleet.compute_loss(fleet.read_checkpoint().inference)
    assert (losses / np.minimum.accumulate(losses)).max() <= 1.05


@pytest.mark.parametrize(("minority_loss", "expected"), [(4.0, True), (0.01, False)])
def test_sample_without_the_dominant_minority_still_shows_the_harm(minority_loss, expected):
    gate = ServingGate(
        recent_losses=[(1.0, loss) for loss in [0.01, 0.01, 0.01, minority_loss] * 64]
    )
    served, candidate = (
        [ArmValue(1.0, ratio * (1 + index / 100), None) for index in range(20)]
        for ratio in (0.01, 0.05)
    )
    assert is_majority_harmed(gate, estimate_arm_losses(served, candidate)) == expected
