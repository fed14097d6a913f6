"""Runs a task under the default settings, on the simulator or with control records."""

from collections import deque

import numpy as np
from msgspec.structs import replace

from fedpace.ledger import records
from fedpace.ledger.settings import Settings
from fedpace.policy.interface import PolicySpec
from fedpace.policy.registry import create_policy
from fedpace.simulation.scenario import Cohort, Distribution, Scenario
from fedpace.simulation.tasks.interface import TrainingJob
from fedpace.simulation.virtual.engine import run_simulation
from tests.support.core import MemoryCoordinator

HOUR = 3600.0
PLAIN_FEDBUFF = Settings(policy=PolicySpec("fedbuff"))
# Serves the average of every version, so that the speed of training can be measured exactly.
UNGUARDED = Settings(policy=PolicySpec(options={"divergence_guard": False}))


def create_cohort(name="all", interval_seconds=900.0, **fields):
    fields.setdefault("training_seconds", Distribution(10, 600))
    interval = Distribution(interval_seconds / 1.5, interval_seconds * 1.5)
    return Cohort(name, check_in_interval_seconds=interval, offline_share=0.0, **fields)


def simulate_fleet(task, seed, hours, *, device_count=40, observer=None, **fields):
    fields.setdefault("cohorts", (create_cohort(),))
    scenario = Scenario(
        seed=seed, device_count=device_count, duration_seconds=hours * HOUR, **fields
    )
    result = run_simulation(scenario, task=task, evaluate_training=False, observer=observer)
    assert result.failed_step_count == 0, result.first_step_error
    return result


def find_crossing_index(losses, target):
    """Return the index from which `losses` stay at or below `target`; their count if never."""
    return int(np.flatnonzero(~(np.asarray(losses) <= target)).max(initial=-1)) + 1


class ControlledFleet(MemoryCoordinator):
    """Thirty devices take turns: every 20 seconds one starts a job of two minutes."""

    _TICK_SECONDS, _DEVICE_COUNT, _RUNNING_JOB_COUNT = 20.0, 30, 6

    def __init__(self, task, settings=None):
        self._task, self._tick, self._jobs = task, 0, deque()
        super().__init__((settings or Settings()).resolve_defaults(), task.schema, task.start)
        self._checkpoint = self.read_checkpoint()

    def get_time(self):
        return self._tick * self._TICK_SECONDS

    def run_ticks(self, tick_count):
        """Return the loss of the served weights after each tick."""
        losses = []
        for _ in range(tick_count):
            self._tick += 1
            index = self._tick % self._DEVICE_COUNT
            self.start_job(f"device-{index}")
            job = TrainingJob(self._checkpoint.training, index, 0, self._tick)
            self._jobs.append((self.state.metadata.version, job))
            if len(self._jobs) > self._RUNNING_JOB_COUNT:
                self._upload_job(*self._jobs.popleft())
            if self.state.get_publication_time() <= self.get_time():
                self.publish_version()
                self._checkpoint = self.read_checkpoint()
            losses.append(self._task.evaluate(self.read_served_weights()).loss)
        return np.array(losses)

    def change_policy(self, policy):
        metadata = self.state.metadata
        settings = replace(metadata.settings, policy=policy).resolve_defaults()
        assert settings != metadata.settings
        pace = create_policy(settings.policy).get_initial_pace()
        assert self.apply_record(records.SettingsRecord(metadata.control_epoch, settings, pace))

    def roll_back(self, entry):
        assert self.apply_record(self.prepare_rollback(entry))
        self._checkpoint = self.read_checkpoint()

    def _upload_job(self, base_version, job):
        (update,) = self._task.train([job])
        record = self.prepare_segment([(f"device-{job.device_index}", base_version, update.delta)])
        loss = None if np.isnan(update.training_loss) else update.training_loss
        headers = [replace(record.headers[0], training_loss=loss, sample_count=update.sample_count)]
        assert self.apply_record(replace(record, headers=headers))
