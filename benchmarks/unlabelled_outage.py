"""The served loss of a large fleet while a region without a cohort or label is offline.

    python -m benchmarks.unlabelled_outage forecaster 40000 7 --start-hours 1 --region-share 0.1

The region has all devices of the minority classes. The output is one JSON line.
"""

import json
from unittest import mock

import numpy as np
import typer
from msgspec.structs import replace

from benchmarks.policy.scale.cases import Case
from fedpace.simulation.scenario import Interruption
from fedpace.simulation.tasks.interface import MINORITY
from fedpace.simulation.virtual import validators
from fedpace.simulation.virtual.engine import run_simulation

HOUR = 3600.0


def measure_outage(
    problem: str,
    device_count: int,
    seed: int,
    validation: bool = True,
    start_hours: float = 1.5,
    region_share: float = 0.18,
    duration_hours: float = 2.5,
):
    scenario = Case(problem, "outage", device_count).create_scenario(
        seed,
        f"duration_seconds={duration_hours * HOUR}",
        f"validation_share={int(validation)}",
        "evaluation_interval_seconds=60",
    )
    others, region = scenario.cohorts
    scenario = replace(
        scenario,
        cohorts=(replace(others, share=1 - region_share), replace(region, share=region_share)),
        outages=(Interruption(start_hours * HOUR, 6 * HOUR, cohorts=(region.name,)),),
    )
    with mock.patch.object(validators, "format_cohort_name", return_value=""):
        result = run_simulation(scenario, evaluate_training=False)
    is_minority = np.array([item.group == MINORITY for item in result.classes])
    shares = np.array([item.share for item in result.classes])
    shares[is_minority] *= region_share / shares[is_minority].sum()
    shares[~is_minority] *= (1 - region_share) / shares[~is_minority].sum()
    losses = np.array([shares @ sample.inference.class_losses for sample in result.samples])
    absence_times = [sample.time_seconds for sample in result.samples if sample.absent_count]
    row = {
        "peak_ratio": round(float((losses / np.minimum.accumulate(losses)).max()), 3),
        "final_loss": float(losses[-1]),
        "absence_minutes": (absence_times[0] - start_hours * HOUR) / 60 if absence_times else None,
    }
    print(json.dumps(row))
    return row


if __name__ == "__main__":
    typer.run(measure_outage)
