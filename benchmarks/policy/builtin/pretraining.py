"""Starting models for the warm-start checks, trained without staleness."""

from typing import Literal

import msgspec
import numpy as np
from threadpoolctl import threadpool_limits

from fedpace.files.toml_files import apply_assignments
from fedpace.model.schema import Vector
from fedpace.simulation.scenario import Scenario
from fedpace.simulation.tasks.interface import TrainingJob
from fedpace.simulation.tasks.registry import create_task

_JOB_COUNT, _ADAM_RATE = 8, 0.004
# Other devices than the fleet's.
_DEVICES = range(1_000_000, 1_002_000)


class Pretraining(msgspec.Struct, frozen=True):
    optimizer: Literal["adam", "sgd"]  # Adam's rate falls linearly to 0.
    step_count: int
    # Central training uses plain gradients, so local training need not be stable on its result.
    is_central: bool


def pretrain_model(scenario: Scenario, pretraining: Pretraining) -> Vector:
    if pretraining.is_central:
        scenario = apply_assignments(scenario, ["task.options.local_steps=1"])
    task = create_task(scenario.task, scenario.seed)
    generator, weights = np.random.default_rng(scenario.seed), task.create_weights()
    shares = [data_class.share for data_class in task.classes]
    classes = generator.choice(len(shares), len(_DEVICES), p=shares).tolist()
    first_moment = second_moment = np.zeros_like(weights)
    with threadpool_limits(1):
        for step in range(pretraining.step_count):
            jobs = [
                TrainingJob(weights, _DEVICES[index], classes[index], step)
                for index in generator.integers(len(classes), size=_JOB_COUNT)
            ]
            change = np.mean([update.delta for update in task.train(jobs)], axis=0)
            if pretraining.optimizer == "adam":
                first_moment = 0.9 * first_moment + 0.1 * change
                second_moment = 0.99 * second_moment + 0.01 * change * change
                rate = _ADAM_RATE * (1 - step / pretraining.step_count)
                change = rate * first_moment / (np.sqrt(second_moment) + 1e-12)
            weights = weights + change
    return weights
