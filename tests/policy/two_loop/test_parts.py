"""Each part of the two-loop policy follows its equation."""

import numpy as np
import pytest
from numpy.testing import assert_allclose

from fedpace.policy.interface import StepContext, TrialResult, UpdateBatch
from fedpace.policy.two_loop import (
    clock,
    covariance,
    curvature,
    decay,
    kurtosis,
    layout,
    plan,
    restart,
    step,
    storage,
    trajectory,
    weighting,
    windows,
)


def create_batch(count, **columns):
    defaults = dict.fromkeys(UpdateBatch.__annotations__, 1) | columns
    return UpdateBatch(**{name: np.resize(value, count) for name, value in defaults.items()})


def create_context(version=0, elapsed_seconds=10.0, **fields):
    return StepContext(version, elapsed_seconds, 5000, ((1,),), np.zeros(1, np.float32), **fields)


def create_timing(delays, now=1e5, elapsed=10.0):
    delays = np.array(delays, np.float64)
    return clock.Timing(now, elapsed, now - delays, delays)


def draw_normal(*shape, seed=0):
    return np.random.default_rng(seed).standard_normal(shape, np.float32)


@pytest.mark.parametrize("unit", [1e-20, 1.0, 1e20])
def test_half_vector_keeps_its_precision_in_any_unit(unit):
    vector, kind = np.float32(unit) * draw_normal(1000), storage.HalfVector
    restored = storage.decode_state(storage.encode_state(kind.from_vector(vector)), kind)
    assert np.abs(restored.to_vector() - vector).max() <= 5e-4 * np.abs(vector).max()


def test_byte_vector_keeps_the_precision_of_each_tensor():
    units, shapes = np.float32([[1e-20], [1], [1e20]]), ((10, 20),) * 3
    tensors = units * draw_normal(3, 200)
    stored = storage.ByteVector.from_rows(storage.split_rows(tensors.ravel(), shapes))
    restored = storage.decode_state(storage.encode_state(stored), storage.ByteVector)
    errors = storage.join_rows(restored.to_rows(), shapes).reshape(3, 200) - tensors
    assert (np.abs(errors).max(1) <= 4e-3 * np.abs(tensors).max(1)).all()


def run_clock(intervals):
    state = clock.start_clock(0)
    for version, seconds in enumerate(intervals):
        batch = create_batch(1, staleness=min(version, 150), delay_seconds=1e9)
        state, timing = clock.advance_clock(state, create_context(version, seconds), batch, 5400)
    return state, timing


def test_idle_period_counts_as_four_intervals():
    state, timing = run_clock([10.0] * 300 + [86400.0])
    assert (timing.now, len(state.times)) == (3040, 96)
    assert timing.delays == pytest.approx(150 * 10 + 40)


def test_gap_that_recurs_counts_as_training_time():
    assert run_clock(([10.0] * 30 + [3600.0]) * 2)[1].elapsed > 3000


def test_device_weighs_as_its_gap_unless_admission_explains_it():
    batch = create_batch(3, gap_seconds=[500.0, 4000.0, np.nan])
    busy, admitted = (weighting.WeightingState(gaps=np.array([gap])) for gap in (1000.0, 1e5))
    assert_allclose(weighting.compute_participation(busy, batch, 5000), [0.5, 4, 1])
    assert_allclose(weighting.compute_participation(admitted, batch, 5000), [0.95, 0.95, 1])


def test_large_update_is_clipped_and_one_like_the_weights_is_ignored():
    state, batch = weighting.WeightingState(np.ones(3)), create_batch(4, norm=[1, 22, 22, 51])
    clipping = weighting.compute_clipping(state, batch, np.array([1, 1, 0, 1]), weight_norm=100)
    assert_allclose(clipping, [1, 11 / 22, 1 / 22, 0])


@pytest.mark.parametrize(
    ("weight_norm", "large_count", "expected"),
    [(60, 0, [1 / 40, 0]), (60, 30, [0.5 / 40, 0]), (10, 0, [1 / 40, 1 / 400])],
)
def test_update_that_is_abnormal_only_for_small_weights_has_a_bounded_effect(
    weight_norm, large_count, expected
):
    state = weighting.WeightingState(np.repeat([1.0, 40.0], [100 - large_count, large_count]))
    batch = create_batch(2, norm=[40, 400])
    assert_allclose(
        weighting.compute_clipping(state, batch, np.ones(2), weight_norm, 100), expected
    )


@pytest.mark.parametrize(
    ("weight_norm", "previous", "expected"), [(1, 0, 40), (19, 40, 40), (20, 40, 4), (19, 4, 4)]
)
def test_weights_count_as_small_until_no_update_is_abnormal(weight_norm, previous, expected):
    state = weighting.WeightingState(np.array([1.0, 10.0]))
    assert weighting.extend_usual_norm(state, weight_norm, 4, previous) == expected


def test_recent_window_lengthens_as_updates_become_scarce():
    def measure_lag(delays):
        window = windows.RecentWindow()
        for _ in range(300):
            window, _ = windows.advance_recent_window(window, create_timing(delays), 10.0, 100)
        return window.lag_seconds

    assert measure_lag([20, 3000] * 64) < 50 < measure_lag([20, 3000] * 2) < 200
    assert 3000 < measure_lag([3000] * 64) < 3600


def test_full_window_gives_slow_updates_their_whole_share():
    window, timing = windows.FullWindow(), create_timing([20, 20, 20, 3000])
    for _ in range(500):
        window, shares, _ = windows.advance_full_window(window, timing, np.ones(4), 5000)
    assert shares[3] == shares[0]
    assert window.slow_mass / window.mass == pytest.approx(1 / 4, rel=0.03)
    assert window.lag_seconds == pytest.approx((3 * 20**2 + 3000**2) / 3060)


def test_trajectory_recovers_base_models_from_twelve_segments():
    path, velocity = trajectory.Trajectory(np.zeros(1)), draw_normal(40_000)
    for second in range(1, 300):
        path = trajectory.extend_trajectory(
            path, velocity, ((40_000,),), second, max_age_seconds=200
        )
    offsets = trajectory.sum_base_offsets(path, np.array([298.0, 149.0]), np.eye(2), ((40_000,),))
    assert len(path.segments) == 12
    assert_allclose(offsets / [[1], [150]], [-velocity, -velocity], atol=0.1)


def test_orthonormal_rows_are_those_of_the_qr_decomposition():
    matrix = draw_normal(50, 50).astype(np.float64)
    products = covariance.orthonormalize_rows(matrix) @ np.linalg.qr(matrix.T)[0]
    assert_allclose(np.abs(products), np.eye(50), atol=1e-4)


def test_covariance_finds_the_variances_of_a_kronecker_product():
    left, right = (np.linalg.qr(draw_normal(size, size))[0] for size in (4, 3))
    deviations, (factors,) = np.outer([8, 4, 2, 1], [9, 3, 1]), covariance.create_factors([(4, 3)])
    for count in range(1, 200):
        samples = left @ (deviations * draw_normal(16, 4, 3, seed=count) / 4) @ right.T
        factors = covariance.advance_factors(factors, samples, 1 / count, refines_bases=True)
    assert_allclose(covariance.compute_variances(factors), deviations**2, rtol=0.1)
    rotated = covariance.rotate_values(factors, samples[0])
    assert_allclose(covariance.restore_values(factors, rotated), samples[0], atol=0.01)


def test_gain_is_the_slope_of_the_contrasts_up_to_the_stability_limit():
    fit = curvature.GainFit()
    assert curvature.compute_gain(fit, max_curvature=2) == pytest.approx(0.5)
    # A negligible change of the base model says nothing, whatever the update's noise.
    fit = curvature.advance_fit(fit, 1e-30, 1e-15, 0.5, min_energy=1e-3)
    for _ in range(50):
        fit = curvature.advance_fit(fit, 3.0, 0.3, 0.5, min_energy=1e-3)
    assert curvature.compute_gain(fit, max_curvature=2) == pytest.approx(0.1, rel=0.05)
    assert curvature.compute_gain(fit, max_curvature=100) == pytest.approx(0.01)


def test_step_has_the_radius_until_the_curvature_limits_it():
    update, spectrum = (
        draw_normal(20, 5) * [1, 1, 1, 1, 0.1],
        step.compute_spectrum(np.ones((20, 5))),
    )
    free, stiff = (step.compute_step(update, spectrum, gain, radius=1000) for gain in (0, 1))
    assert step.compute_root_mean_square(free) == pytest.approx(1000)
    assert np.linalg.cond(free) < 2 < 10 < np.linalg.cond(update)
    assert np.linalg.norm(stiff) == pytest.approx(np.linalg.norm(update) / 1.2, rel=0.01)
    assert_allclose(step.compute_plain_step(update, spectrum, 0, 7), 7 * update)
    assert_allclose(step.compute_plain_step(update, spectrum, 1, 1e9), update / 2, rtol=0.01)


def test_transport_follows_the_curvature_and_never_overshoots():
    ones, spectrum = np.ones((2, 2)), step.compute_spectrum(np.ones((2, 2)))
    for gain, expected in ((0.25, 0.5), (100, -1)):
        actual = step.transport_correction(ones, 2 * ones, spectrum, gain)
        assert_allclose(actual, expected, atol=0.01)


def test_scale_ignores_the_offsets_of_rows_and_columns():
    values = draw_normal(40, 30)
    shifted = values + 600 * draw_normal(40, 1, seed=1) + 230 * draw_normal(30, seed=2)
    assert step.compute_scale(step.remove_offsets(shifted)) == pytest.approx(1, rel=0.05)


@pytest.mark.parametrize(
    ("length", "noise_share", "initial_scale", "expected"),
    [
        (0.02, 1, 1, 3e-4),
        (0.04, 1, 1, 12e-4),
        (2, 1, 1, 0.03),
        (0.02, 0.1, 1, 3e-5),
        (0.02, 1, 2, 0),
        (0.02, 1, 3, 0),
    ],
)
def test_only_a_grown_block_decays_and_by_its_noise(length, noise_share, initial_scale, expected):
    share = decay.compute_decay_share(length, noise_share, 2, initial_scale)
    assert share == pytest.approx(expected)


def test_noise_ratio_is_the_share_of_noise_in_the_whitened_power():
    variances = np.outer(np.geomspace(0.1, 10, 60), np.ones(50))
    spectrum = step.compute_spectrum(variances / variances.sum())
    noise = 3 * np.sqrt(variances / variances.sum()) * draw_normal(60, 50)
    assert step.compute_noise_ratio([noise], [spectrum], 9) == pytest.approx(1, rel=0.1)
    assert step.compute_noise_ratio([2 * noise], [spectrum], 9) == pytest.approx(0.25, rel=0.1)


def test_only_normalized_updates_get_smaller_steps():
    noise = draw_normal(5000)
    values = (kurtosis.advance_kurtosis(3, 0, item) for item in (np.sign(noise), noise, noise**3))
    assert_allclose(list(map(kurtosis.compute_step_share, values)), [1 / 3, 1, 1], rtol=0.05)


@pytest.mark.parametrize(
    ("device_count", "period_seconds", "expected"),
    [(100, 0, 3000), (20_000, 0, 2000), (20_000, 1200, 2400), (20_000, 3600, 3000)],
)
def test_only_a_large_fleet_without_a_gateway_has_the_shorter_horizon(
    device_count, period_seconds, expected
):
    assert plan.compute_horizon(6000, device_count, period_seconds) == pytest.approx(expected)


def test_only_normalized_updates_count_as_signs():
    assert list(map(kurtosis.compute_sign_share, (1, 2, 2.5, 3, 6))) == [1, 1, 0.5, 0, 0]
    assert kurtosis.compute_step_share(1, noise_share=0) == 1


def test_sign_decay_is_shorter_than_the_step_and_spares_a_block_without_growth():
    scales = np.array([0.5, 1, 2, 1000])
    shares = np.array([decay.compute_sign_decay_share(0.1, 1, scale, 1) for scale in scales])
    assert_allclose(shares * scales, [0, 0, 0.03, 0.06], rtol=0.01)


def test_weight_decay_and_rounding_errors_are_no_training():
    values, noise = draw_normal(4, 50), draw_normal(50, seed=1)
    update = np.array([0 * noise, -1e-4 * values[1], 1e-8 * noise, 1e-5 * noise])
    flags = layout.find_trained_tensors(((50,),) * 4, (False,) * 4, values.ravel(), update.ravel())
    assert flags == (False, False, False, True)


def review_trials(outcomes, norms=(1.0,)):
    """Return the state and each review's result. The served loss is 1."""
    trials = tuple(
        TrialResult(5 + index, 0, 50, loss, 1.0, 0.1, is_accepted)
        for index, (loss, is_accepted) in enumerate(outcomes)
    )
    context, results = create_context(9, trials=trials, is_gated=True), []
    state, average = restart.RestartState(np.ones(1, "f"), 0), np.full(1, 2, "f")
    for norm in norms:
        usual = weighting.WeightingState(np.array([norm]))
        state, must_restart = restart.review_training(state, context, average, usual)
        results.append(must_restart)
    return state, results


@pytest.mark.parametrize(
    ("outcomes", "expected"),
    [([(16, False)], 1 / 8), ([(2, False)], 1), ([(0.5, True), (16, False)], 1)],
)
def test_only_a_far_worse_candidate_before_any_acceptance_lowers_the_radius(outcomes, expected):
    state, results = review_trials(outcomes, norms=(1, 1))
    assert (state.radius_multiplier, results) == (expected, [expected < 1, False])


@pytest.mark.parametrize(("loss", "expected"), [(2, True), (1.1, False)])
def test_growing_updates_restart_training_only_after_a_worse_candidate(loss, expected):
    state, results = review_trials([(0.5, True), (loss, False)], norms=(1, 9, 11, 11))
    assert results == [False, False, expected, False]
    assert state.start.tolist() == [2] * expected
