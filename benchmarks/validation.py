"""What the gate costs and what it prevents, on the virtual clock.

Each run prints one JSON line, and the last line is the summary. The gate was designed on the
property tests, the `development` cases and seven `scale` problems, so the defaults avoid those.
The held-out `scale` problems are reserved for the policy.
"""

import json
import math
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from itertools import cycle, product

import numpy as np
import typer
from msgspec.structs import replace

from benchmarks.outages import compute_peak_ratio
from benchmarks.policy.report import round_numbers
from benchmarks.policy.scale import cases as scale
from benchmarks.policy.suite.catalog import list_cases
from fedpace.files.toml_files import apply_assignments
from fedpace.simulation.comparison.metrics import Horizon, compute_time_to_target
from fedpace.simulation.scenario import Drift
from fedpace.simulation.virtual.engine import run_simulation

HOUR = 3600.0
_TARGET_HOURS, _HOLD_HOURS, _MISS_RATIO = (0.5, 1, 2), 1, 4.0
_UNGATED = ("validation_share=0", "coordinator.validation.probes=off")
_EVIDENCE = {"validation": ("validation_share=1",), "probes": ("validation_share=0",)}
# The modulus of the device indexes that report training losses; 0 means none.
_REPORTINGS = {"validation": 1, "losses": 1, "a_seventh": 7, "nothing": 0}
_FAULT_START_SECONDS = 2 * HOUR
# What a fifth of the devices upload from then on.
_FAULTS = {
    "none": lambda job, delta: delta,
    "wrong_decay": lambda job, delta: delta - job.weights * _get_norm_ratio(delta, job.weights),
    "wrong_sign": lambda job, delta: -3 * delta,
}

app = typer.Typer(add_completion=False)


def _get_norm_ratio(delta, weights):
    return np.float32(np.linalg.norm(delta) / (np.linalg.norm(weights) or 1))


class FaultyTask:
    """A job's `drift` only says whether the fault has begun; the data does not change."""

    def __init__(self, task, fault, reporting):
        self._task, self._fault, self._reporting = task, fault, reporting

    def __getattr__(self, name):
        return getattr(self._task, name)

    def train(self, jobs):
        updates = self._task.train([job._replace(drift=0.0) for job in jobs])
        return list(map(self._change_update, jobs, updates))

    def validate(self, jobs):
        return self._task.validate([job._replace(drift=0.0) for job in jobs])

    def evaluate(self, weights, drift=0.0):
        return self._task.evaluate(weights)

    def _change_update(self, job, update):
        if job.drift and job.device_index % 5 == 0:
            update = update._replace(delta=_FAULTS[self._fault](job, update.delta))
        modulus = _REPORTINGS[self._reporting]
        has_loss = modulus and job.device_index % modulus == 0
        return update if has_loss else update._replace(training_loss=math.nan)


def measure_protection(fault, case, reporting, seed, hours, device_count):
    scenario = apply_assignments(
        case.get_scenario(seed),
        [
            f"duration_seconds={hours * HOUR}",
            f"device_count={device_count}",
            "evaluation_interval_seconds=600",
            f"validation_share={int(reporting == 'validation')}",
            "drifts=[]",
        ],
    )
    result = run_simulation(
        replace(scenario, drifts=(Drift(_FAULT_START_SECONDS, 1),)),
        task=FaultyTask(case.create_task(seed), fault, reporting),
        evaluate_training=False,
    )
    losses = result.get_losses()
    row = {"fault": fault, "case": case.name, "reporting": reporting, "seed": seed}
    row["peak_ratio"] = compute_peak_ratio(scenario, result.get_times(), losses)
    row["final_over_start"] = float(losses[-1] / losses[0])
    print(json.dumps(round_numbers(row)), flush=True)
    return row


def measure_delay(case, seed, has_deadlines, assignments):
    """Return, by evidence, the time to the losses that the same policy holds without a gate."""
    common = [
        f"duration_seconds={(max(_TARGET_HOURS) + 2 * _HOLD_HOURS) * HOUR}",
        f"task.options.supports_deadlines={json.dumps(has_deadlines)}",
        *assignments,
    ]

    def simulate_losses(*changes):
        scenario = case.create_scenario(seed, *common, *changes)
        result = run_simulation(scenario, evaluate_training=False)
        return result.get_times(), result.get_losses()

    times, ungated = simulate_losses(*_UNGATED, "coordinator.policy.options.divergence_guard=false")
    rows = []
    for evidence, changes in _EVIDENCE.items():
        losses, ratios = simulate_losses(*changes)[1], []
        for hours in _TARGET_HOURS:
            horizon = Horizon("", 0.0, times[-1] - _HOLD_HOURS * HOUR, _HOLD_HOURS * HOUR)
            target = ungated[
                (hours * HOUR <= times) & (times <= (hours + _HOLD_HOURS) * HOUR)
            ].max()
            seconds, ungated_seconds = (
                compute_time_to_target(times, values, target, horizon)
                for values in (losses, ungated)
            )
            if target < ungated[0]:
                ratios.append(min(seconds / ungated_seconds, _MISS_RATIO))
        first_seconds = next(iter(times[losses < losses[0]]), times[-1])
        row = {"case": case.name, "evidence": evidence, "time_ratios": ratios}
        row["first_gain_minutes"] = float(first_seconds / 60)
        row["peak_ratio"] = float((losses / np.minimum.accumulate(losses)).max())
        row["final_ratio"] = float(losses[-1] / ungated[-1])
        print(json.dumps(round_numbers(row)), flush=True)
        rows.append(row)
    return rows


@app.command("delay")
def run_delay(
    case_set: str = "scale",
    cases: str = typer.Option(
        "^(convolution|tokens|softmax)-", help="A regular expression for the case names."
    ),
    seed: int = 21,
    deadlines: bool = typer.Option(True, help="Whether the firmware supports deadlines."),
    assignments: list[str] = typer.Option([], "--set", help="A scenario's dotted.key=value."),  # noqa: B008
    process_count: int = 4,
):
    """The time to a target loss over that without a gate, with 20,000 devices or more."""
    ratios = defaultdict(list)
    with ProcessPoolExecutor(process_count) as pool:
        futures = [
            pool.submit(measure_delay, case, seed, deadlines, assignments)
            for case in scale.list_cases(case_set, cases)
        ]
        for row in (row for future in futures for row in future.result()):
            ratios[row["evidence"]] += row["time_ratios"]
    summary = {
        evidence: {"geometric_mean": np.exp(np.log(values).mean()), "median": np.median(values)}
        for evidence, values in ratios.items()
    }
    print(json.dumps(round_numbers(summary)))


@app.command("faults")
def run_faults(
    case_set: str = "held_out",
    cases: str = typer.Option("", help="A regular expression for the case names."),
    faults: str = ",".join(_FAULTS),
    seeds: str = "21,22",
    hours: float = 6.0,
    device_count: int = 300,
    process_count: int = 4,
):
    """The highest served loss over an earlier one. The runs take turns among the reportings."""
    runs = [
        (fault, case, reporting, int(seed))
        for index, (seed, fault) in enumerate(product(seeds.split(","), faults.split(",")))
        for case, reporting in zip(
            list_cases(case_set, cases),
            cycle(np.roll([*_REPORTINGS], index).tolist()),
            strict=False,
        )
    ]
    ratios = defaultdict(list)
    with ProcessPoolExecutor(process_count) as pool:
        for future in [pool.submit(measure_protection, *run, hours, device_count) for run in runs]:
            ratios[future.result()["fault"]].append(future.result()["peak_ratio"])
    summary = {
        fault: {
            "run_count": len(values),
            "over_5_percent_count": sum(value > 1.05 for value in values),
            "worst_peak_ratio": max(values),
        }
        for fault, values in ratios.items()
    }
    print(json.dumps(round_numbers(summary)))


if __name__ == "__main__":
    app()
