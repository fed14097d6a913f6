"""The description of a learning problem."""

from collections.abc import Callable
from typing import Literal, NamedTuple

from benchmarks.policy.scale.data import Array, Sample
from benchmarks.policy.scale.graph import Graph, Value


class Problem(NamedTuple):
    generate_rows: Callable[[Sample], Array]  # A row holds the inputs, then the targets.
    build_loss: Callable[[Graph], Value]
    local_rate: float
    step_count: int
    batch_size: int = 16
    optimizer: Literal["sgd", "momentum", "adam"] = "sgd"
    max_gradient_norm: float = 0.0  # 0: no clipping.
    pretraining_step_count: int = 0  # Central Adam steps on the majority's classes.
    row_count: int = 64  # Of a household. A job cycles through them.
