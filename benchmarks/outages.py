"""The served loss around outages, on the virtual clock. The last line of the output is JSON.

    python -m benchmarks.outages --tasks evaluation --seeds 31,32,33,34

The census was designed on the `design` tasks with seeds 0 and 1.
"""

import json
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from itertools import product
from typing import NamedTuple

import numpy as np
import typer

from benchmarks.policy.suite.catalog import list_cases
from fedpace.files.toml_files import apply_assignments
from fedpace.simulation.scenario import Cohort, Drift, Interruption, Scenario, TaskSpec
from fedpace.simulation.tasks.registry import create_task
from fedpace.simulation.virtual.engine import run_simulation

HOUR = 3600.0
BUILT_IN_TASKS = {
    "fashion": TaskSpec("fashion_mnist", {"hidden_size": 24}),
    "forecaster": TaskSpec("forecaster", {"hidden_size": 24}),
    "autoencoder": TaskSpec("autoencoder", {"hidden_size": 24, "code_size": 12}),
}
TASK_SETS = {
    "design": [
        *BUILT_IN_TASKS,
        "linear-1",
        "mlp-1",
        "mlp-2",
        "mlp-4",
        "embedding-1",
        "embedding-2",
    ],
    "evaluation": [
        *("residual-1", "residual-2", "residual-4", "convolutional-1", "convolutional-4"),
        *("recurrent-2", "embedding-5", "adapter-2", "density-1", "normalized-3"),
    ],
}
_REGION, _OTHERS = ("region",), ("others",)


class Fault(NamedTuple):
    hours: float
    outages: tuple[Interruption, ...]
    drifts: tuple[Drift, ...] = ()
    region_share: float = 0.3  # At most. The region has the task's last classes to itself.


def _define_outage(start_hour, hours, share=1.0, cohorts=_REGION):
    return Interruption(start_hour * HOUR, hours * HOUR, share, cohorts)


FAULTS = {
    "none": Fault(12, ()),
    "random": Fault(12, (_define_outage(3, 6, 0.3, ()),)),
    "region": Fault(12, (_define_outage(3, 6),)),
    "small_region": Fault(12, (_define_outage(3, 6),), region_share=0.1),
    "most_of_region": Fault(12, (_define_outage(3, 6, 0.8),)),
    # The second burst holds updates from before the drift.
    "second_burst": Fault(
        12,
        (_define_outage(2, 2, 0.5, ()), _define_outage(6, 3, 0.5, ())),
        (Drift(6.5 * HOUR, 0.6),),
    ),
    "nightly": Fault(48, (_define_outage(2, 10), _define_outage(26, 10))),
    "two_days": Fault(48, ()),  # The control of the nightly and the permanent outage.
    "retired": Fault(36, (_define_outage(2, 1000),)),
}


def build_run(task_name, fault, seed, device_count):
    """Return the scenario and its task. 30% of the devices are also offline on any day."""
    if task_name in BUILT_IN_TASKS:
        task = create_task(BUILT_IN_TASKS[task_name], seed)
    else:
        task = list_cases("development", f"^{task_name}$")[0].create_task(seed)
    totals = np.cumsum([item.share for item in reversed(task.classes)])
    count = max(1, np.count_nonzero(totals <= fault.region_share + 1e-6))
    cohorts = tuple(
        Cohort(name, sum(mix.values()), data_mix=mix)
        for name, classes in [("others", task.classes[:-count]), ("region", task.classes[-count:])]
        for mix in [{item.name: item.share for item in classes}]
    )
    scenario = Scenario(
        seed=seed,
        device_count=device_count,
        duration_seconds=fault.hours * HOUR,
        evaluation_interval_seconds=600.0,
        cohorts=cohorts,
        outages=fault.outages,
        drifts=fault.drifts,
        # Half of the runs have no validation.
        validation_share=float(seed % 2),
    )
    return scenario, task


def compute_peak_ratio(scenario, times, losses):
    """Return the highest ratio of a served loss to an earlier one on the same data."""
    drifts = np.array([scenario.get_drift(seconds) for seconds in times])
    periods = (losses[drifts == drift] for drift in np.unique(drifts))
    # A log-likelihood can be negative.
    excesses = ((part, np.minimum.accumulate(part)) for part in periods)
    return max(float(1 + ((part - best) / np.abs(best)).max()) for part, best in excesses)


def measure_run(fault_name, task_name, seed, device_count, assignments):
    scenario, task = build_run(task_name, FAULTS[fault_name], seed, device_count)
    scenario = apply_assignments(scenario, assignments)
    result = run_simulation(scenario, task=task, evaluate_training=False)
    times, losses = result.get_times(), result.get_losses()
    is_held = np.array([sample.absent_count > 0 for sample in result.samples])
    row = {
        "fault": fault_name,
        "task": task_name,
        "seed": seed,
        "peak_ratio": compute_peak_ratio(scenario, times, losses),
        "held_hours": float(is_held.sum() * scenario.evaluation_interval_seconds / HOUR),
        "losses": losses.tolist(),
        "class_losses": [sample.inference.class_losses for sample in result.samples],
        "is_held": is_held.tolist(),
    }
    print(json.dumps(row), flush=True)
    return row


def summarize_runs(rows):
    ratios = np.array([row["peak_ratio"] for row in rows])
    return {
        "run_count": len(rows),
        "over_5_percent_count": int(np.count_nonzero(ratios > 1.05)),
        "worst_peak_ratio": round(float(ratios.max()), 3),
        "held_run_count": sum(row["held_hours"] > 0 for row in rows),
        "median_held_hours": round(float(np.median([row["held_hours"] for row in rows])), 2),
    }


def measure_outages(
    faults: str = ",".join(FAULTS),
    tasks: str = "evaluation",
    seeds: str = "31,32,33,34",
    device_count: int = 600,
    process_count: int = 4,
    assignments: list[str] = typer.Option([], "--set", help="A scenario's dotted.key=value."),  # noqa: B008
):
    """`tasks` is design, evaluation or a list of names."""
    task_names = TASK_SETS.get(tasks) or tasks.split(",")
    runs = product(faults.split(","), task_names, map(int, seeds.split(",")))
    rows = defaultdict(list)
    with ProcessPoolExecutor(process_count) as pool:
        for future in [pool.submit(measure_run, *run, device_count, assignments) for run in runs]:
            rows[future.result()["fault"]].append(future.result())
    print(json.dumps({name: summarize_runs(items) for name, items in rows.items()}))


if __name__ == "__main__":
    typer.run(measure_outages)
