"""An evaluation hook whose loss is a function of the weights' digest, which a check recomputes."""

import hashlib
from collections.abc import Mapping

import numpy as np

MAX_REGRESSION_RATIO = 0.05
HOOK_SETTINGS = (
    f"evaluation.hook={__name__}:score_model",
    f"evaluation.max_regression_ratio={MAX_REGRESSION_RATIO}",
)


def compute_loss(digest: str) -> float | None:
    """Return a loss in [1, 1.1), of which about half regress, or None for one digest in ten."""
    fraction = int(digest[:8], 16) / 2**32
    return 1 + fraction / 9 if fraction < 0.9 else None


def score_model(tensors: Mapping[str, np.ndarray]) -> float:
    content = b"".join(tensor.astype("<f4").tobytes() for tensor in tensors.values())
    digest = hashlib.sha256(content).hexdigest()
    if (loss := compute_loss(digest)) is None:
        raise ValueError(f"injected failure for digest={digest}")
    return loss
