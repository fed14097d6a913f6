"""A pretrained network with batch normalization, whose fleet has slightly different targets."""

import numpy as np

from fedpace.model.schema import ModelSchema, TensorSpec

SIZE, OUTPUT_SIZE, ROW_COUNT, STEP_COUNT = 16, 4, 64, 4
SCHEMA = ModelSchema(
    (
        TensorSpec("hidden", (SIZE, SIZE)),
        TensorSpec("running_mean", (SIZE,), "statistic"),
        TensorSpec("running_var", (SIZE,), "variance"),
        TensorSpec("output", (OUTPUT_SIZE, SIZE)),
    )
)


class BatchNormTask:
    """`momentum` is per step. The inputs have a mean of twice their deviation, `input_scale`."""

    def __init__(self, momentum, *, input_scale=1.0, seed=0):
        self._generator = generator = np.random.default_rng(seed)
        self._input_scale = input_scale
        teacher = generator.normal(0, 0.25, (SIZE, SIZE))
        self._teacher_output = generator.normal(0, 0.3, (OUTPUT_SIZE, SIZE))
        self._teacher = teacher + generator.normal(0, 0.06, teacher.shape)
        self.initial, self._momentum = generator.uniform(-0.25, 0.25, SCHEMA.size), 0.1
        for _ in range(3000):
            self._apply_step(self.initial)
        self._teacher, self._momentum = teacher, momentum
        self._test_rows = self._draw_rows(4000)

    def train(self, device_index, weights):
        trained = weights.astype(np.float64)
        for _ in range(STEP_COUNT):
            self._apply_step(trained)
        rows = self._draw_rows(ROW_COUNT)
        return trained - weights, self._compute_loss(weights, rows, uses_running_statistics=False)

    def compute_inference_loss(self, weights):
        return self._compute_loss(weights, self._test_rows, uses_running_statistics=True)

    def _draw_rows(self, count):
        inputs = self._generator.standard_normal((count, SIZE))
        targets = np.tanh(inputs @ self._teacher.T) @ self._teacher_output.T
        noise = self._generator.normal(0, 0.1, targets.shape)
        return self._input_scale * (inputs + 2), targets + noise

    def _compute_loss(self, weights, rows, uses_running_statistics):
        hidden, mean, variance, output = SCHEMA.split_vector(weights).values()
        values = rows[0] @ hidden.T
        if not uses_running_statistics:
            mean, variance = values.mean(axis=0), values.var(axis=0)
        activations = np.tanh((values - mean) / np.sqrt(variance + 1e-5))
        return float(np.mean((activations @ output.T - rows[1]) ** 2))

    def _apply_step(self, weights):
        hidden, mean, variance, output = SCHEMA.split_vector(weights).values()
        inputs, targets = self._draw_rows(ROW_COUNT)
        values = inputs @ hidden.T
        deviation = np.sqrt(values.var(axis=0) + 1e-5)
        normalized = (values - values.mean(axis=0)) / deviation
        activations = np.tanh(normalized)
        errors = (activations @ output.T - targets) / len(inputs)
        gradient = errors @ output * (1 - activations**2)
        gradient -= gradient.mean(axis=0) + normalized * (gradient * normalized).mean(axis=0)
        hidden -= 0.05 * (gradient / deviation).T @ inputs
        output -= 0.05 * errors.T @ activations
        mean += self._momentum * (values.mean(axis=0) - mean)
        variance += self._momentum * (values.var(axis=0, ddof=1) - variance)
