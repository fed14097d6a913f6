"""Runs a policy on explicit updates, without a ledger."""

from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import ArrayLike

from fedpace.ledger.records import FORMAT_VERSION
from fedpace.model.arithmetic import sum_rows
from fedpace.model.schema import Shape
from fedpace.policy.interface import PolicySpec, StepContext, StepResult, UpdateBatch
from fedpace.policy.registry import create_policy


class PolicyDriver:
    def __init__(
        self,
        name: str,
        parameters: ArrayLike,
        *,
        shapes: Sequence[Shape] | None = None,
        max_staleness: int = 1000,
        format_version: int = 2,
        **options: Any,
    ) -> None:
        self.policy = create_policy(PolicySpec(name, options), format_version)
        self.parameters = np.array(parameters, np.float32)
        self.shapes = tuple(shapes or [self.parameters.shape])
        self.max_staleness = max_staleness
        self.version, self.served = 0, self.parameters
        self.state = self.policy.initialize_state(self.build_context(0.0))
        self.weights = np.empty((0, 0))

    def build_context(self, elapsed_seconds: float) -> StepContext:
        return StepContext(
            self.version,
            elapsed_seconds,
            self.max_staleness,
            self.shapes,
            self.parameters,
            served_weights=self.served,
            inference_parameters=self.served,
            format_version=FORMAT_VERSION,
        )

    def apply_updates(
        self,
        updates: ArrayLike,
        staleness: ArrayLike = 0,
        *,
        elapsed_seconds: float = 1.0,
        **columns: ArrayLike,
    ) -> StepResult:
        """Publish one version. `columns` override fields of the UpdateBatch."""
        matrix = np.array(updates, np.float64)
        defaults = {
            "device_index": np.arange(len(matrix)),
            "staleness": staleness,
            "sample_count": 1,
            "norm": np.sqrt(sum_rows(np.square(matrix).T)),
            "training_loss": np.nan,
            "delay_seconds": (np.asarray(staleness) + 0.5) * elapsed_seconds,
            "gap_seconds": np.nan,
            "work_fraction": 1.0,
        }
        batch = UpdateBatch(
            **{
                name: np.broadcast_to(column, len(matrix))
                for name, column in (defaults | columns).items()
            }
        )
        context = self.build_context(elapsed_seconds)
        # Read-only arguments make a policy that modifies them fail.
        for array in (self.parameters, *self.state.values()):
            array.setflags(write=False)
        self.weights = self.policy.compute_weights(self.state, context, batch)
        sums = np.array([sum_rows(row[:, None] * matrix) for row in self.weights], np.float32)
        result = self.policy.apply_step(self.state, context, batch, self.weights, sums)
        self.state = {name: np.asarray(array) for name, array in result.state.items()}
        self.parameters = result.parameters
        inference = result.inference_parameters
        self.served = self.parameters if inference is None else inference
        self.version += 1
        return result
