"""A benchmark case: a family's problem, a fleet and a start."""

import json
from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import cache, partial
from pathlib import Path
from random import Random
from typing import Any, Literal, NamedTuple

import msgspec

from benchmarks.policy.suite import conditions
from benchmarks.policy.suite.network import Model
from benchmarks.policy.suite.task import Population, Pretraining, SuiteTask
from fedpace.simulation.scenario import Scenario

Start = Literal["cold", "pretrained"]
COLD: Start = "cold"
PRETRAINED: Start = "pretrained"


class Problem(NamedTuple):
    model: Model
    population: Population
    max_step_count: int = 8  # Bounds the cost of a job.
    held_out_row_count: int = 768  # Per class.
    pretraining: Pretraining | None = None  # Replaces the drawn one.
    min_batch_size: int = 1


@dataclass(frozen=True)
class Case:
    """Everything that is not a field is drawn from generators seeded with `name`."""

    name: str
    family: str
    start: Start
    build_problem: Callable[[Random], Problem]
    directory: Path  # Holds local_rates.json and baselines.json.
    device_count: int | None = None  # None: between 200 and 1,000.
    skip_reason: str | None = None  # What the case needs that is not available.

    def get_scenario(self, seed: int = 0) -> Scenario:
        """Return the fleet, under the default policy. Run it with `task=create_task(seed)`."""
        scenario = conditions.draw_scenario(self.name, self.device_count)
        return msgspec.structs.replace(scenario, seed=seed)

    def create_problem(self) -> Problem:
        return self.build_problem(Random(f"{self.name} problem"))

    def create_task(
        self,
        seed: int = 0,
        *,
        reports_loss: bool = True,
        start: Start | None = None,
        learning_rate: float | None = None,
    ) -> SuiteTask:
        """`start` replaces the case's own, and `learning_rate` its local rate."""
        problem, pretraining = self.create_problem(), None
        if (start or self.start) == "pretrained":
            pretraining = problem.pretraining or conditions.draw_pretraining(self.name)
        training = conditions.draw_local_training(
            self.name,
            learning_rate or _read_local_rates(self.directory)[self.name],
            problem.max_step_count,
            problem.min_batch_size,
        )
        if learning_rate:
            training = replace(training, learning_rate=learning_rate)
        return SuiteTask(
            problem.model,
            problem.population,
            training,
            pretraining,
            seed=seed,
            reports_loss=reports_loss,
            held_out_row_count=problem.held_out_row_count,
        )


def define_case(
    directory: Path,
    name: str,
    start: Start,
    build: Callable[..., Problem],
    *,
    device_count: int | None = None,
    skip_reason: str | None = None,
    **options: Any,
) -> Case:
    """`name` is the family, a hyphen and a suffix. `options` are passed to `build`."""
    family = name.split("-")[0]
    return Case(
        name, family, start, partial(build, **options), directory, device_count, skip_reason
    )


@cache
def _read_local_rates(directory: Path) -> dict[str, float]:
    return json.loads((directory / "local_rates.json").read_text())
