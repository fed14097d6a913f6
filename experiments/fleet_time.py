"""Measures where fleet time goes in the simulator; see journal/where-fleet-time-goes.md.

Usage: python -m experiments.fleet_time CASE SEED REPORTING [--phases] [SCENARIO_KEY=VALUE ...]

It prints the time at which the served model and the candidates reach the baseline's six-hour loss.
The run ends 18 minutes after that, so it does not show a loss that rises again later.
"""

import json
import math
import sys
from pathlib import Path

import numpy as np

from benchmarks.policy.features import Features, Reporting
from benchmarks.policy.scale import comparison
from benchmarks.policy.scale.cases import SAMPLE_SECONDS, list_cases
from benchmarks.policy.scale.task import ScaleTask
from experiments.two_loop_screening import find_crossing_index
from fedpace.policy.two_loop import plan, policy
from fedpace.simulation.devices import DeviceModel, compute_quantile
from fedpace.simulation.virtual.coordinator import VirtualCoordinator
from fedpace.simulation.virtual.engine import run_simulation

_PARTS = "check-in", "publication to start", "download", "training", "upload", "buffer"


class Recorder:
    """Patches the simulator, and records the phases of each applied job."""

    def __init__(self) -> None:
        self.rows, self.lags, self.starts, self.times = [], [], [], {0: 0.0}
        self.coordinator, self._jobs, self._weights = None, {}, None
        self._pending, self._ends = [], {}
        for owner, name in (
            (DeviceModel, "plan_job"),
            (VirtualCoordinator, "upload_update"),
            (VirtualCoordinator, "publish_version"),
            (policy, "plan_version"),
        ):
            self._wrap_function(owner, name)

    def _wrap_function(self, owner, name: str) -> None:
        function, record_call = getattr(owner, name), getattr(self, f"_record_{name}")

        def call_function(*arguments):
            record_call(result := function(*arguments), *arguments)
            return result

        setattr(owner, name, call_function)

    def _record_plan_job(self, job, device, order, slot) -> None:
        start, link = slot[0], device._link_bits_per_second
        download = order.validation_seconds + 8 * order.download_bytes / link
        training = device.training_seconds * (0.8 + 0.4 * slot[2])
        upload = compute_quantile(device._cohort.upload_delay_seconds, slot[3])
        upload = max(upload, job.end_seconds - start - download - training)
        wait = start - self._ends.get(device.device_id, 0.0)
        age = start - self.times[len(self.times) - 1]
        self._jobs[device.device_id] = wait, age, download, training, upload
        self._ends[device.device_id] = job.end_seconds
        self.starts.append(start)

    def _record_upload_update(self, is_accepted, coordinator, device_id, *arguments) -> None:
        if is_accepted:
            self._pending.append((*self._jobs[device_id], arguments[-1]))

    def _record_plan_version(self, result, *_) -> None:
        self._weights = result

    def _record_publish_version(self, publication, coordinator, now_seconds, _) -> None:
        self.coordinator, self.times[len(self.times)] = coordinator, now_seconds
        rows, self._pending = np.array(self._pending), []
        rows[:, -1] = now_seconds - rows[:, -1]
        self.rows.append(rows)
        if len(shares := self._weights.base_weights[plan.RECENT]) == len(rows):
            lag_seconds = self._weights.state.recent.lag_seconds
            self.lags.append([now_seconds, lag_seconds, *(shares @ rows[:, 1:] / shares.sum())])


def print_phases(recorder: Recorder, target_seconds: float, gate_lags: list[float]) -> None:
    times, starts = np.array(list(recorder.times.values())), np.array(recorder.starts)
    first_uses = starts[np.minimum(starts.searchsorted(times), len(starts) - 1)] - times
    columns = dict(zip(_PARTS, np.vstack(recorder.rows).T, strict=True))
    columns |= {"interval": np.diff(times), "first use": first_uses[:-1], "gate": gate_lags}
    for name, values in columns.items():
        print(name, np.percentile(values, [50, 90, 100]).round(1))
    lags = np.array([row for row in recorder.lags if 900 < row[0] <= target_seconds]).mean(0)
    print("lag", lags[1].round(1), dict(zip(_PARTS[1:], lags[2:].round(1).tolist(), strict=True)))
    print("jobs per 5 minutes", np.histogram(starts, np.arange(0, target_seconds, 300))[0])


def main(name: str, seed: str, reporting_name: str, *flags: str) -> None:
    (case,) = list_cases("scale", name) + list_cases("scale_confirmation", name)
    runs = json.loads(Path(comparison.__file__).with_name("baselines.json").read_text())
    baseline = np.array(runs[f"{case.name}/{seed}"]["losses"])
    target, reporting = baseline[6 * 3600 // SAMPLE_SECONDS :].max(), Reporting(reporting_name)
    share = int(reporting is Reporting.VALIDATION)
    scenario = case.create_scenario(int(seed), f"validation_share={share}")
    task = ScaleTask(int(seed), case.problem, reports_loss=reporting is not Reporting.NOTHING)
    recorder, served, candidates, gate_lags = Recorder(), [], [], []

    def observe_sample(sample, weights) -> bool:
        if recorder.coordinator:
            weights = recorder.coordinator.checkpoint.inference
        served.append(sample.inference.loss)
        candidates.append(task.evaluate(weights).loss)
        gate_lags.append(sample.time_seconds - recorder.times[sample.inference_version])
        return max(served[-6:]) < target

    features = Features(assignments=[flag for flag in flags if "=" in flag])
    scenario = features.configure_policy(scenario, reporting)
    result = run_simulation(scenario, task=task, evaluate_training=False, observer=observe_sample)
    minutes = [
        find_crossing_index(np.array(losses), target) * SAMPLE_SECONDS / 60
        for losses in (baseline, served, candidates)
    ]
    text = "minutes: baseline {:.0f}, served {:.0f}, candidates {:.0f};".format(*minutes)
    counts = result.samples[math.ceil(60 * minutes[1] / SAMPLE_SECONDS)].traffic.request_counts
    print(case.name, reporting, text, "jobs", counts["training"], "probes", counts.get("probe", 0))
    if "--phases" in flags:
        print_phases(recorder, 60 * minutes[1], gate_lags)


if __name__ == "__main__":
    main(*sys.argv[1:])
