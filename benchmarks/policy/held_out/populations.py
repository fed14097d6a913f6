"""The data of the held-out families."""

import numpy as np

from benchmarks.policy.suite.autodiff import Array
from benchmarks.policy.suite.populations import (
    DataConditions,
    StyledPopulation,
    draw_categories,
    draw_choices,
    rotate_pair,
)
from benchmarks.policy.suite.task import Rows


class EventLogs(StyledPopulation):
    """The next event depends on the last one, and on which events occurred before it."""

    length, event_count = 5, 24

    def __init__(self, conditions: DataConditions) -> None:
        super().__init__(conditions, self.event_count)
        left, right = conditions.generator.standard_normal((2, 2, 2, self.event_count, 4))
        self._logits = left @ right.mT * 0.5 / (0.3 + self._noise)

    def create_rows(self, generator, class_index, row_count, drift, is_held_out) -> Rows:
        shares = np.exp(self._draw_style(generator, class_index))
        events = draw_categories(generator, shares, (row_count, self.length))
        last, earlier = rotate_pair(self._logits, drift)
        # The earlier event with the highest number decides.
        logits = last[events[:, -1]] + earlier[events[:, :-1].max(1)]
        return events.astype(np.int16), draw_choices(generator, logits)


class Feeders(StyledPopulation):
    """A row is a graph: node features, then the normalized adjacency. Each node has a target."""

    node_count, feature_count = 6, 4

    def __init__(self, conditions: DataConditions) -> None:
        super().__init__(conditions, self.feature_count + 1)
        self._messages = conditions.generator.normal(0, 0.8, (self.feature_count, 8))
        self._own = conditions.generator.normal(0, 0.4, (self.feature_count, 8))
        self._outputs = conditions.generator.normal(0, 0.6, (2, 8))

    def create_rows(self, generator, class_index, row_count, drift, is_held_out) -> Rows:
        style, count = self._draw_style(generator, class_index), self.node_count
        features = style[1:] + generator.standard_normal((row_count, count, self.feature_count))
        edges = np.triu(generator.standard_normal((row_count, count, count)) > 0.5 - 0.5 * style[0])
        edges = edges | edges.mT | np.eye(count, dtype=bool)
        adjacency = edges / edges.sum(-1, keepdims=True)
        hidden = np.sin(adjacency @ np.tanh(features @ self._messages) + features @ self._own)
        targets = (adjacency @ hidden + 0.5 * hidden) @ rotate_pair(self._outputs, drift)
        targets += 0.5 * self._noise * generator.standard_normal(targets.shape)
        inputs = np.concatenate([self._scale * features, adjacency], -1, dtype=np.float32)
        return inputs, targets.astype(np.float32)


class Signatures(StyledPopulation):
    """A row is a query and four candidates, of which one is another view of the same source."""

    shape, _SOURCE_SIZE = (5, 20), 5

    def __init__(self, conditions: DataConditions) -> None:
        super().__init__(conditions, 12)
        self._mixing = conditions.generator.normal(0, 12**-0.5, (2, 12, self.shape[1]))

    def create_rows(self, generator, class_index, row_count, drift, is_held_out) -> Rows:
        size, labels = self._SOURCE_SIZE, generator.integers(4, size=row_count)
        factors = generator.standard_normal((row_count, self.shape[0], 12))
        factors[:, :, size:] *= 1.5  # The nuisance factors, which differ between views.
        factors[np.arange(row_count), 1 + labels, :size] = factors[:, 0, :size]
        factors += self._draw_style(generator, class_index)
        factors += self._noise * generator.standard_normal(factors.shape)
        views = np.arcsinh(1.5 * factors @ rotate_pair(self._mixing, drift))
        return (self._scale * views).astype(np.float32), labels


class Failures(StyledPopulation):
    """Log-rates with pairwise interactions of half binary, half skewed features.

    Targets are counts, or the exposure and the event of each interval up to a censoring time.
    """

    feature_count, interval_count = 16, 4

    def __init__(self, conditions: DataConditions, is_censored: bool) -> None:
        super().__init__(conditions, self.feature_count)
        generator, count = conditions.generator, self.feature_count
        self._factors = generator.normal(0, count**-0.5, (2, count, 6))
        self._outputs = generator.normal(0, 0.6, (2, 6, self.interval_count))
        self._is_censored = is_censored

    def create_rows(self, generator, class_index, row_count, drift, is_held_out) -> Rows:
        inputs = generator.standard_normal((row_count, self.feature_count))
        inputs += self._draw_style(generator, class_index)
        inputs[:, ::2], inputs[:, 1::2] = inputs[:, ::2] > 0, np.logaddexp(2 * inputs[:, 1::2], 0)
        left, right = (inputs - 0.8) @ self._factors
        log_rates = 3 * np.tanh((left * (1 + right)) @ rotate_pair(self._outputs, drift) / 2)
        log_rates += generator.normal(0, 0.4 * self._noise)
        if self._is_censored:
            targets = self._draw_intervals(generator, np.exp(log_rates - 1.5))
        else:
            targets = generator.poisson(np.exp(log_rates))
        return (self._scale * inputs).astype(np.float32), targets.astype(np.float32)

    def _draw_intervals(self, generator: np.random.Generator, hazards: Array) -> Array:
        waits, starts = generator.exponential(1 / hazards), np.arange(self.interval_count)
        limits = (generator.uniform(1, 8, (len(hazards), 1)) - starts).clip(0, 1)
        events = waits < limits
        is_at_risk = events.cumsum(1) - events == 0
        return np.hstack([np.minimum(waits, limits) * is_at_risk, events & is_at_risk])


class Buildings(StyledPopulation):
    """Four zone temperatures follow heating and weather. A row is a state and its next inputs."""

    zone_count, step_count = 4, 4

    def __init__(self, conditions: DataConditions) -> None:
        super().__init__(conditions, self.zone_count)
        generator, count = conditions.generator, self.zone_count
        self._hidden = generator.normal(0, 0.45, (2 * count, 10))
        self._outputs = generator.normal(0, 0.2, (2, 10, count))
        self._losses = generator.uniform(0.05, 0.4, count)

    def create_rows(self, generator, class_index, row_count, drift, is_held_out) -> Rows:
        rows = generator.standard_normal((row_count, 1 + self.step_count, self.zone_count))
        rows += self._draw_style(generator, class_index)
        state, states, outputs = rows[:, 0], [], rotate_pair(self._outputs, drift)
        for step in range(self.step_count):
            heating = np.tanh(np.hstack([state, rows[:, 1 + step]]) @ self._hidden) @ outputs
            state = state - self._losses * state + heating
            states.append(state)
        targets = np.hstack(states)
        targets += 0.4 * self._noise * generator.standard_normal(targets.shape)
        return (self._scale * rows).astype(np.float32), (self._scale * targets).astype(np.float32)


class Terrain(StyledPopulation):
    """Each device samples a smooth field around its own position; the classes are regions."""

    def __init__(self, conditions: DataConditions) -> None:
        super().__init__(conditions, 2)
        generator = conditions.generator
        self._frequencies = generator.standard_normal((2, 24)) * np.geomspace(1, 6, 24)
        self._phases = generator.uniform(0, 2 * np.pi, 24)
        self._amplitudes = generator.normal(0, 0.4, (2, 24, 2)) * np.geomspace(1, 0.3, 24)[:, None]

    def create_rows(self, generator, class_index, row_count, drift, is_held_out) -> Rows:
        center = self._draw_style(generator, class_index) + generator.normal(0, 0.4, 2)
        positions = np.tanh(center + generator.normal(0, 0.3, (row_count, 2)))
        waves = np.sin(positions @ self._frequencies + self._phases)
        targets = waves @ rotate_pair(self._amplitudes, drift)
        targets += 0.5 * self._noise * generator.standard_normal(targets.shape)
        return positions.astype(np.float32), (self._scale * targets).astype(np.float32)


class Inspections(StyledPopulation):
    """Wear depends on the distances to reference operating points, and is reported as a grade.

    Target `k` is 1 if the wear exceeds threshold `k`. Inputs are standardized.
    """

    feature_count, thresholds = 5, (-1.2, -0.5, 0.0, 0.7, 1.6)

    def __init__(self, conditions: DataConditions) -> None:
        super().__init__(conditions, self.feature_count)
        self._references = conditions.generator.standard_normal((20, self.feature_count))
        amplitudes = conditions.generator.normal(0, 2.5, (2, len(self._references)))
        self._amplitudes = amplitudes - amplitudes.mean(1, keepdims=True)

    def create_rows(self, generator, class_index, row_count, drift, is_held_out) -> Rows:
        inputs = generator.standard_normal((row_count, self.feature_count))
        inputs = (inputs + self._draw_style(generator, class_index)) / np.hypot(1, self._skew)
        squared_distances = np.square(inputs[:, None] - self._references).sum(-1)
        wear = (1 + squared_distances / 4) ** -2 @ rotate_pair(self._amplitudes, drift)
        wear += 0.5 * self._noise * generator.logistic(size=row_count)
        return inputs.astype(np.float32), (wear[:, None] > self.thresholds).astype(np.float32)
