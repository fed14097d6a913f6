"""The false-alarm rate of every served version's threshold on held-out meters.

Each run prints one JSON line. The meters are further households of the task, which are not in the
fleet. The estimator was designed on the autoencoder with the seeds 0 and 1.
"""

import json
from collections import Counter
from typing import Annotated

import numpy as np
import typer

from fedpace.simulation.scenario import load_scenario
from fedpace.simulation.tasks.registry import create_task
from fedpace.simulation.virtual.engine import run_simulation

_DETECTOR = (
    "task.options.reports_scores=true",
    "coordinator.validation.mode=required",
    "coordinator.detection.false_alarm_rate=0.01",
    "evaluation_interval_seconds=300",
)


def create_held_out_rows(task, first_index, meter_count, generator):
    """Return each meter's rows, stacked, and a weight per row that makes the meters equal."""
    classes = generator.choice(len(task.classes), meter_count, p=[c.share for c in task.classes])
    rows = [task.get_validation_rows(first_index + i, int(c)) for i, c in enumerate(classes)]
    weights = np.concatenate([np.full(len(item), 1 / len(item)) for item in rows])
    return np.concatenate(rows), weights / meter_count


def measure_thresholds(scenario, meter_count):
    task, generator = create_task(scenario.task, scenario.seed), np.random.default_rng(0)
    normal, weights = create_held_out_rows(task, scenario.device_count, meter_count, generator)
    anomalous, versions = task.dataset.create_anomalous_rows(normal, generator), {}

    def observe_sample(sample, model):
        key = sample.inference_version, sample.threshold
        if key in versions or (sample.threshold is None and not sample.inference_version):
            return
        if sample.threshold is None:
            raise AssertionError(f"version {sample.inference_version} has no threshold")
        drift = scenario.get_drift(sample.time_seconds)
        scores = [
            task.dataset.compute_scores(task.network, model, rows, drift)
            for rows in (normal, anomalous)
        ]
        first_threshold = next(iter(versions), key)[1]
        versions[key] = {
            "version": sample.inference_version,
            "hours": round(sample.time_seconds / 3600, 2),
            "false_alarms": round(100 * float(weights @ (scores[0] > sample.threshold)), 3),
            "recall": round(100 * float(weights @ (scores[1] > sample.threshold)), 1),
            "at_first_threshold": round(100 * float(weights @ (scores[0] > first_threshold)), 3),
        }

    result = run_simulation(scenario, task=task, evaluate_training=False, observer=observe_sample)
    models = result.detection.models if result.detection else []
    return {
        "versions": list(versions.values()),
        "decisions": Counter(item.decision.reason.value for item in result.trials),
        "device_counts": [item.threshold.device_count for item in models if item.threshold],
        "outlier_counts": [item.threshold.outlier_count for item in models if item.threshold],
        "shortfalls": [item.shortfall for item in models if item.shortfall][-2:],
        "validation_count": result.samples[-1].validation_request_count,
        "loss": round(result.samples[-1].inference.loss, 5),
    }


def run_benchmark(
    scenario_name: str,
    seeds: list[int],
    assignments: Annotated[list[str] | None, typer.Option("--set")] = None,
    meter_count: int = 10_000,
):
    for seed in seeds:
        scenario = load_scenario(scenario_name, [*(assignments or []), *_DETECTOR, f"seed={seed}"])
        result = measure_thresholds(scenario, meter_count)
        print(json.dumps({"scenario": scenario_name, "seed": seed, **result}), flush=True)


if __name__ == "__main__":
    typer.run(run_benchmark)
