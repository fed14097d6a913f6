"""Removes the growth that the steps' noise, or the bias of sign-like updates, gives a block.

    decay = 4 * noise share * (step length / scale)^2 * (1 - (initial scale / scale)^2) * weights

Noise accumulates in the directions that the loss barely constrains, at a rate proportional to the
squared step length. The decay has the same order, so it vanishes faster than the step and does not
move the optimum. A block that has not grown, such as a pretrained one near its optimum, has none.

The bias of signs is proportional to the step length, and so is the decay that opposes it:

    sign decay = 0.6 * noise share * step length / scale * (1 - initial scale / scale) * weights

It is shorter than the step, so updates that agree still reach an optimum at any distance.
"""

_DECAY_RATIO, _SIGN_DECAY_RATIO = 4.0, 0.6
# The first steps are longer than this share of the scale, and must not erase the block.
_MAX_RELATIVE_LENGTH = 0.1


def compute_decay_share(
    step_length: float, noise_share: float, scale: float, initial_scale: float
) -> float:
    """Return the share of the weights to subtract. `step_length` is a root mean square."""
    length = min(step_length / scale, _MAX_RELATIVE_LENGTH)
    initial_share = initial_scale / scale
    return (
        _DECAY_RATIO * noise_share * length * length * max(0.0, 1 - initial_share * initial_share)
    )


def compute_sign_decay_share(
    step_length: float, noise_share: float, scale: float, initial_scale: float
) -> float:
    length = min(step_length / scale, 1.0)
    return _SIGN_DECAY_RATIO * noise_share * length * max(0.0, 1 - initial_scale / scale)
