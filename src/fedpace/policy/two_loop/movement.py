"""The movement from the recent mean base model.

    update = recent mean update + transported correction
    movement = plain step + preconditioned step - decay
    radius = 9 * learning_rate * (lag / age)^(3/4) * the block's scale

The plain step is about as long as FedBuff's steps during one lag. It decides where the radius is
too small: far from the optimum, after a long training, and in a very small fleet.
"""

import math
from collections.abc import Sequence

from fedpace.model.schema import Vector
from fedpace.policy.two_loop import covariance, curvature, decay, kurtosis, stability, step
from fedpace.policy.two_loop.loops import Loops
from fedpace.policy.two_loop.plan import HeaderState
from fedpace.policy.two_loop.preconditioner import BlockView, Preconditioner, rotate_blocks
from fedpace.policy.two_loop.threads import map_parts

_RADIUS = 9.0
# Signs do not shrink near the optimum, so the radius falls with the root of a lower update count.
_MIN_SIGN_COUNT = 100.0
# Of the fitted curvature. With a higher one, the slow devices' data is learned late.
_TRANSPORT_RATIO, _FORMAT_4_TRANSPORT_RATIO = 1.25, 2.5
_PLAIN_SHARE = 0.25  # Of the updates in the recent window.
# The radius is 0 up to this many devices, which soon overfit, and whole at twice as many.
_MIN_DEVICE_COUNT = 8
# The step is half after this many updates, or two per device. Earlier steps are mostly noise.
_MAX_WARM_UP_COUNT = 200
# A block whose updates are under this share of the largest block's gets a smaller radius.
_MIN_UPDATE_SHARE = 0.01


def compute_radius(header: HeaderState, learning_rate: float) -> float:
    """Return the radius of the preconditioned step, relative to a block's scale."""
    ratio, device_count = header.recent.lag_seconds / header.age_seconds, header.delays.device_count
    fleet_share = min(max(device_count / _MIN_DEVICE_COUNT - 1, 0.0), 1.0)
    return _RADIUS * learning_rate * math.sqrt(ratio * math.sqrt(ratio)) * fleet_share


def compute_warm_up_share(header: HeaderState) -> float:
    count = header.progress.update_count
    return count / (count + min(2 * header.delays.device_count, _MAX_WARM_UP_COUNT))


def compute_movement(
    preconditioner: Preconditioner,
    views: Sequence[BlockView],
    header: HeaderState,
    loops: Loops,
    average: Vector,
    lead: Vector,
    learning_rate: float,
    format_version: int,
) -> Vector:
    """Tensors that are not in `views` move by their recent mean update.

    `lead` is the current model minus `average`.
    """
    movement = loops.recent_update.copy()
    if not views:
        return movement
    spectra = [view.spectrum for view in views]
    max_curvature = max(float(item.curvatures.max()) for item in spectra)
    gain, slow_gain = (curvature.compute_gain(fit, max_curvature) for fit in preconditioner.fits)
    corrections = rotate_blocks(views, loops.correction)
    full, distance = header.full, loops.recent_base - loops.slow_base
    transport_ratio = _TRANSPORT_RATIO if format_version >= 5 else _FORMAT_4_TRANSPORT_RATIO
    slow_gain *= transport_ratio * full.slow_mass / full.mass
    slow_gain *= max(0.0, 1 - header.recent.lag_seconds / full.lag_seconds)
    # The correction exceeds its noise if slow devices have other data than fast ones.
    noise_ratio = step.compute_noise_ratio(corrections, spectra, loops.correction_variance)
    slow_gain *= max(0.0, 1 - noise_ratio / 2)
    updates = rotate_blocks(views, loops.recent_update)
    noise_share = min(
        1.0, step.compute_noise_ratio(updates, spectra, loops.compute_recent_variance())
    )
    step_share = kurtosis.compute_step_share(preconditioner.update_kurtosis, noise_share)
    sign_share = kurtosis.compute_sign_share(preconditioner.update_kurtosis)
    radius = compute_radius(header, learning_rate)
    radius /= math.sqrt(max(1.0, sign_share * _MIN_SIGN_COUNT * loops.recent_square_mass))
    multiplier = step_share * _PLAIN_SHARE * header.recent.mass
    min_variance = _MIN_UPDATE_SHARE * _MIN_UPDATE_SHARE * max(x.mean_variance for x in spectra)

    def move_block(index: int) -> None:
        view, spectrum, offset = views[index], spectra[index], views[index].rotate_vector(distance)
        update = updates[index]
        update += step.transport_correction(corrections[index], offset, spectrum, slow_gain)
        deviations = step.remove_offsets(average[view.indexes])
        scale = step.compute_scale(deviations)
        is_matrix = min(deviations.shape) > 1
        block_radius = radius * (scale - sign_share * max(0.0, scale - view.initial_scale))
        block_radius *= 1.0 if is_matrix else step_share * step_share
        if (share := spectrum.mean_variance / min_variance) < 1:
            travel = view.rotate_vector(lead)
            block_radius = stability.limit_radius(share * block_radius, share, update, travel)
        total = step.compute_step(update, spectrum, gain, block_radius, sign_share)
        total *= compute_warm_up_share(header)
        growth = step.compute_root_mean_square(total), noise_share, scale, view.initial_scale
        decay_share = sign_share * decay.compute_sign_decay_share(*growth)
        if is_matrix and not view.is_small:
            decay_share += (1 - sign_share) * decay.compute_decay_share(*growth)
        total += step.compute_plain_step(update, spectrum, gain, max(1.0, multiplier))
        total = covariance.restore_values(view.factors, total)
        movement[view.indexes] = total - decay_share * deviations

    map_parts(move_block, range(len(views)), len(movement))
    return stability.limit_movement(movement, loops.recent_update, loops.secant)
