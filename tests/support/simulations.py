"""Small scenarios and tasks for tests of the virtual-clock simulator."""

import math
import os
from collections.abc import Sequence

import numpy as np

from fedpace.model.schema import ModelSchema, TensorSpec, Vector
from fedpace.policy.fedbuff import FedBuff
from fedpace.policy.interface import Pace
from fedpace.simulation.scenario import Scenario, load_scenario
from fedpace.simulation.tasks.interface import (
    MINORITY,
    DataClass,
    Evaluation,
    LocalUpdate,
    TrainingJob,
)

MEAN_TASK = "task={name='tests.support.simulations:MeanTask'}"
FEDBUFF = "coordinator.policy={name='fedbuff',options={buffer_size=4}}"


class MeanTask:
    """One parameter, which starts at 0. A job moves it halfway to `target` plus the drift."""

    schema = ModelSchema((TensorSpec("mean", (1,)),))
    classes = (DataClass("common", 0.7), DataClass("rare", 0.3, MINORITY))

    def __init__(self, seed: int = 0, target: float = 1.0) -> None:
        self.target = target
        self.trained_jobs: list[TrainingJob] = []

    def create_weights(self) -> Vector:
        return np.zeros(1, np.float32)

    def train(self, jobs: Sequence[TrainingJob]) -> list[LocalUpdate]:
        self.trained_jobs += jobs
        return [LocalUpdate((self.target + job.drift - job.weights) / 2, 1, 0.0) for job in jobs]

    def evaluate(self, weights: Vector, drift: float = 0.0) -> Evaluation:
        return Evaluation(abs(self.target + drift - float(weights[0])))


class BudgetedFedBuff(FedBuff, frozen=True, kw_only=True):
    def get_initial_pace(self) -> Pace:
        return Pace(1, 0.0, 60.0, minimum_gap_seconds=4500.0)


class DivergingTask(MeanTask):
    def train(self, jobs: Sequence[TrainingJob]) -> list[LocalUpdate]:
        invalid = LocalUpdate(np.full(1, np.nan, np.float32), 1, math.nan)
        pairs = zip(jobs, super().train(jobs), strict=True)
        return [invalid if job.device_index % 2 else update for job, update in pairs]


class ExitingTask(MeanTask):
    def train(self, jobs: Sequence[TrainingJob]) -> list[LocalUpdate]:
        os._exit(1)


def load_small_scenario(name: str, *assignments: str) -> Scenario:
    """Return a shipped scenario with 60 devices, MeanTask and plain FedBuff."""
    return load_scenario(name, ["device_count=60", MEAN_TASK, FEDBUFF, *assignments])


def load_reliable_scenario(*assignments: str) -> Scenario:
    """Return a scenario whose devices check in every 1,000 s and upload within a millisecond."""
    cohort = (
        "{name='all', check_in_interval_seconds=1000, training_seconds=0, upload_delay_seconds=0,"
        " link_bits_per_second=1e9, offline_share=0, dropout_probability=0}"
    )
    return load_small_scenario("independent", f"cohorts=[{cohort}]", *assignments)
