"""Tunes FedBuff for each case, on seed 0 in the replica, for the loss held in the last two hours.

Every trial is appended to `trials/CASE.jsonl`, and the search continues from that file.
"""

import json
import math
import multiprocessing
import time
from collections.abc import Iterator
from itertools import islice
from pathlib import Path
from typing import Annotated, Any

import numpy as np
import typer

from benchmarks.policy.scale.cases import SAMPLE_SECONDS, Case, list_cases
from benchmarks.policy.scale.replica import Jobs, Replica, load_jobs
from benchmarks.policy.scale.task import ScaleTask
from fedpace.policy.fedbuff import FedBuff

Options = dict[str, Any]  # Of `FedBuff`, and the setting `max_staleness`.
TRIAL_DIRECTORY = Path(__file__).with_name("trials")
UNBOUNDED_STALENESS = 1_000_000
_AXES: dict[str, tuple[float, ...]] = {
    "exponent": (0, 0.25, 0.5, 0.75, 1, 1.5, 2, 4),
    "momentum": (0, 0.5, 0.8, 0.9, 0.97),
    # With a buffer_size of 1 or 2, the replica's losses are lower than the simulator's.
    "buffer_size": tuple(2**power for power in range(2, 12)),
    "decay_per_hour": (0, 0.5, 2, 8, 32),
    "averaging_fraction": (0, 0.005, 0.015, 0.05, 0.15, 0.3),
    "second_moment_decay": (0.5, 0.9, 0.99, 0.999, 0.9999, 0.99999),
    "max_staleness": (0, 1, 4, 16, 64, UNBOUNDED_STALENESS),
}
_RATE_RATIO = 1.6
_FIRST_OPTIONS = {
    "optimizer": "adam",
    "learning_rate": 0.004,
    "exponent": 0.5,
    "momentum": 0.5,
    "buffer_size": 32,
    "decay_per_hour": 0.5,
    "averaging_fraction": 0.15,
    "second_moment_decay": 0.99,
    "max_staleness": UNBOUNDED_STALENESS,
}
# One trial in this many is for the optimizer that is behind, and one in as many of the rest is a
# random move.
_ALTERNATIVE_PERIOD, _RANDOM_PERIOD = 8, 3
# A trial records its loss at these hours. It stops if that exceeds the best trial's at half the
# time, since it is then over twice as slow.
_CHECK_HOURS, _HOLD_HOURS = (1, 2, 4), (6, 6.5, 7, 7.5, 8)


def complete_options(options: Options) -> tuple[Options, int]:
    """Return the options of `FedBuff`, and `max_staleness`."""
    options = options | {"max_averaging_seconds": 1e9, "maximum_interval_seconds": 1e9}
    return options, options.pop("max_staleness")


def read_trials(case: Case) -> list[dict[str, Any]]:
    """Return the case's trials, best first."""
    path = TRIAL_DIRECTORY / f"{case.name}.jsonl"
    lines = path.read_text().splitlines() if path.exists() else []
    return sorted(
        map(json.loads, lines), key=lambda item: (-len(item["losses"]), item["losses"][-1:])
    )


def _run_trial(task: ScaleTask, jobs: Jobs, options: Options, best: list[float]) -> list[float]:
    """Return the losses at _CHECK_HOURS and the held loss, or fewer if the trial stopped."""
    policy_options, max_staleness = complete_options(options)
    replica = Replica(task, jobs, FedBuff(**policy_options), max_staleness)
    stream, losses, count = replica.generate_samples(), list[float](), 0
    for index, hours in enumerate((*_CHECK_HOURS, *_HOLD_HOURS)):
        number = round(hours * 3600 / SAMPLE_SECONDS)
        result, count = next(islice(stream, number - count, None)), number + 1
        loss = task.evaluate(result.inference_parameters).loss
        losses.append(float(f"{loss:.5g}") if math.isfinite(loss) else 1e30)
        if 0 < index < min(len(_CHECK_HOURS), len(best)) and losses[-1] > best[index - 1]:
            return losses
    return [*losses[: len(_CHECK_HOURS)], max(losses[len(_CHECK_HOURS) :])]


def _move_options(options: Options, axis: str, sign: int) -> Options:
    """Return a neighbour, with a rate that keeps the movement per hour about the same."""
    moved, rate = dict(options), options["learning_rate"]
    if axis == "learning_rate":
        rate *= _RATE_RATIO**sign
    else:
        values = _AXES[axis]
        moved[axis] = values[min(max(values.index(options[axis]) + sign, 0), len(values) - 1)]
    rate *= math.sqrt((1 + 3 * moved["decay_per_hour"]) / (1 + 3 * options["decay_per_hour"]))
    if options["max_staleness"] > 1:
        rate *= (moved["buffer_size"] / options["buffer_size"]) ** 0.7
    return moved | {"learning_rate": float(f"{rate:.3g}")}


def _generate_candidates(
    ranked: list[Options], generator: np.random.Generator
) -> Iterator[Options]:
    axes = ["learning_rate", *_AXES]
    if ranked[0]["optimizer"] == "sgd":
        axes.remove("second_moment_decay")
    if len(ranked) < 6 or len(ranked) % _RANDOM_PERIOD:
        first_axis = ["learning_rate"] * (len(ranked) < 6)
        for axis in [*first_axis, *generator.permutation(axes).tolist()]:
            yield from (_move_options(ranked[0], axis, sign) for sign in (1, -1))
    while True:
        options = ranked[generator.integers(min(3, len(ranked)))]
        for axis in generator.choice(axes, 3).tolist():
            options = _move_options(options, axis, int(generator.choice([-1, 1])))
        yield options


def _is_same_trial(left: Options, right: Options) -> bool:
    is_same_rate = math.isclose(left["learning_rate"], right["learning_rate"], rel_tol=0.1)
    return is_same_rate and all(left[axis] == right[axis] for axis in _AXES)


def add_trial(case: Case, options: Options | None = None) -> None:
    """Run and record `options`, by default the search's next."""
    trials, task = read_trials(case), ScaleTask(0, case.problem)
    optimizer = (trials[0]["options"] if trials else _FIRST_OPTIONS)["optimizer"]
    if len(trials) % _ALTERNATIVE_PERIOD == _ALTERNATIVE_PERIOD - 1:
        optimizer = "sgd" if optimizer == "adam" else "adam"
    ranked = [item["options"] for item in trials if item["options"]["optimizer"] == optimizer]
    if options is None and ranked:
        candidates = _generate_candidates(ranked, np.random.default_rng())
        options = next(x for x in candidates if not any(_is_same_trial(x, y) for y in ranked))
    elif options is None:
        rate = 2.0 if optimizer == "sgd" else _FIRST_OPTIONS["learning_rate"]
        options = trials[0]["options"] if trials else _FIRST_OPTIONS
        options = options | {"optimizer": optimizer, "learning_rate": rate}
    with np.errstate(all="ignore"):
        best = trials[0]["losses"] if trials else []
        losses = _run_trial(task, load_jobs(case, 0, task), options, best)
    TRIAL_DIRECTORY.mkdir(exist_ok=True)
    with (TRIAL_DIRECTORY / f"{case.name}.jsonl").open("a") as file:
        print(json.dumps({"losses": losses, "options": options}), file=file)


def _add_trial_before(case: Case, deadline_seconds: float) -> None:
    if time.time() < deadline_seconds:
        add_trial(case)


def tune_baselines(
    set_name: Annotated[str, typer.Argument()] = "scale",
    cases: Annotated[str, typer.Option(help="A regular expression for the case names.")] = "",
    trial_count: Annotated[int, typer.Option(help="New trials per case.")] = 20,
    timeout_seconds: Annotated[float, typer.Option(help="No trial starts later.")] = math.inf,
    process_count: Annotated[int | None, typer.Option(min=1, help="Default: all cores.")] = None,
) -> None:
    selected, deadline_seconds = list_cases(set_name, cases), time.time() + timeout_seconds
    with multiprocessing.get_context("spawn").Pool(process_count) as pool:
        arguments = [(case, deadline_seconds) for case in selected] * trial_count
        pool.starmap(_add_trial_before, arguments, chunksize=1)
    for case in selected:
        trials = read_trials(case)
        print(case.name, len(trials), json.dumps(trials[:1]))


if __name__ == "__main__":
    typer.run(tune_baselines)
