"""The benchmark's tasks and scenarios, and the baselines tuned for each on seed 0."""

import os
from functools import cache
from pathlib import Path
from typing import NamedTuple

import msgspec

from fedpace.simulation.comparison.families import FAMILIES
from fedpace.simulation.scenario import Scenario, load_scenario

READINGS_VARIABLE = "FEDPACE_READINGS"
BASELINES_PATH = Path(__file__).with_name("tuned_baselines.json")
SCENARIOS = ("independent", "correlated", "mostly_slow", "all_slow", "outage", "drift")
MAIN_TASKS = ("autoencoder", "forecaster", "fashion", "swiss")
# Variants that change the problem, so that the baselines were tuned again.
VARIANT_TASKS = (
    "one_local_step",
    "fifty_local_steps",
    "twenty_devices",
    "zero_last_layer",
    "convolutional",
)
# A family further than this from the best on seed 0 cannot plausibly set a target.
_MAX_LOSS_RATIO = 1.1
_MAX_FAMILY_COUNT = 2

_FASHION = 'task={name="fashion_mnist"}'
_ASSIGNMENTS = {
    "autoencoder": [],
    "forecaster": ['task={name="forecaster"}'],
    "fashion": [_FASHION],
    "one_local_step": ["task.options.local_steps=1"],
    "fifty_local_steps": ["task.options.local_steps=50", "device_count=300"],
    "twenty_devices": ["device_count=20"],
    "zero_last_layer": ["task.options.zero_last_layer=true"],
    "convolutional": [_FASHION, 'task.options.model="convolutional"', "device_count=500"],
    "full_scale": ['task={name="autoencoder"}', "device_count=120000"],
}


class Baseline(msgspec.Struct, frozen=True):
    task: str
    scenario: str
    family: str
    horizon: str
    point: dict[str, int | float]
    held_loss: float
    trial_count: int
    is_converged: bool


class Case(NamedTuple):
    task: str
    scenario: str

    @property
    def name(self) -> str:
        return f"{self.task}/{self.scenario}"

    def create_scenario(self, seed: int, *assignments: str) -> Scenario:
        """Return the case under the default policy."""
        if self.task == "swiss":
            path = msgspec.json.encode(os.environ[READINGS_VARIABLE]).decode()
            changes = [f"task.options.readings={{path={path}}}"]
        else:
            changes = _ASSIGNMENTS[self.task]
        return load_scenario(
            self.scenario, ["device_count=2000", *changes, f"seed={seed}", *assignments]
        )

    def get_baselines(self, horizon: str) -> list[Baseline]:
        """Return every tuned family, best first."""
        baselines = [
            baseline
            for baseline in read_baselines()
            if (baseline.task, baseline.scenario, baseline.horizon) == (*self, horizon)
        ]
        return sorted(baselines, key=lambda baseline: baseline.held_loss)

    def get_best_baselines(self, horizon: str) -> list[Baseline]:
        """Return the published families that compete for the target on the report seeds."""
        published = [
            item for item in self.get_baselines(horizon) if FAMILIES[item.family].is_published
        ]
        limit = _MAX_LOSS_RATIO * published[0].held_loss
        return [item for item in published[:_MAX_FAMILY_COUNT] if item.held_loss <= limit]


@cache
def read_baselines() -> list[Baseline]:
    return msgspec.json.decode(BASELINES_PATH.read_bytes(), type=list[Baseline])


def list_tasks() -> list[str]:
    """Return the main tasks. The real readings are not part of the repository."""
    return [task for task in MAIN_TASKS if task != "swiss" or os.environ.get(READINGS_VARIABLE)]
