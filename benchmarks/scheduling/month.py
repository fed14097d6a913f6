"""One meter's bytes over a simulated January of `woodmere`, by kind, with a ReLU model.

A smaller fleet gets the job rate, the admission window and the validations of 120,000 meters in
proportion, so a meter has about the same jobs. Its model learns from fewer updates.
"""

import json
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from typing import Annotated
from unittest import mock

import typer

from fedpace.policy import admission
from fedpace.policy.two_loop import pacing
from fedpace.serving import budget
from fedpace.simulation.scenario import load_scenario
from fedpace.simulation.tasks import networks
from fedpace.simulation.virtual.engine import run_simulation
from fedpace.simulation.virtual.results import Sample

_DAY_SECONDS = 86400
# The constants that do not follow the size of the fleet.
_FLEET_CONSTANTS = {
    pacing: ["_INITIAL_JOB_RATE", "_MAX_JOB_MULTIPLE", "_MIN_JOB_MULTIPLE"],
    admission: ["_WINDOW_JOB_COUNT"],
    budget: ["_MIN_VALIDATIONS_PER_AGE", "_MAX_VALIDATIONS_PER_AGE"],
}


@contextmanager
def scale_constants(ratio: float) -> Iterator[None]:
    with ExitStack() as stack:
        for module, names in _FLEET_CONSTANTS.items():
            for name in names:
                value = getattr(module, name)
                stack.enter_context(mock.patch.object(module, name, type(value)(ratio * value)))
        yield


def run_benchmark(
    assignments: Annotated[list[str] | None, typer.Argument(help="KEY=VALUE.")] = None,
    device_count: Annotated[int, typer.Option(min=1200)] = 6000,
    day_count: Annotated[int, typer.Option(min=1)] = 31,
) -> None:
    """Print one JSON line per day. Megabytes and requests are per meter, since the start."""
    ratio = device_count / load_scenario("woodmere").device_count
    scenario = load_scenario(
        "woodmere",
        [
            f"device_count={device_count}",
            f"duration_seconds={day_count * _DAY_SECONDS}",
            f"evaluation_interval_seconds={_DAY_SECONDS}",
            *(assignments or []),
        ],
    )

    def print_sample(sample: Sample, _) -> None:
        traffic = sample.traffic
        figures = {
            "day": sample.time_seconds / _DAY_SECONDS,
            "loss": round(sample.inference.loss, 6),
            "version": sample.version,
            "served_version": sample.inference_version,
            "installed_versions": sample.installed_versions,
            "job_rate_at_full_size": round(sample.job_rate_per_second / ratio, 2),
            "megabytes": round(traffic.total_bytes / device_count / 1e6, 3),
            "busiest_megabytes": round(traffic.max_device_bytes / 1e6, 3),
            "megabytes_and_requests": {
                kind: [
                    round(traffic.kind_bytes[kind] / device_count / 1e6, 3),
                    round(count / device_count, 2),
                ]
                for kind, count in traffic.request_counts.items()
            },
            "cpu_seconds": round(time.process_time()),
        }
        print(json.dumps(figures), flush=True)

    with scale_constants(ratio), mock.patch.object(networks, "NEGATIVE_SLOPE", 0.0):
        run_simulation(scenario, evaluate_training=False, observer=print_sample)


if __name__ == "__main__":
    typer.run(run_benchmark)
