"""Tunes the baselines on a scenario's seed, then runs every policy on seeds that follow it."""

import multiprocessing
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import BrokenExecutor, Executor, ProcessPoolExecutor, as_completed
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from statistics import median, median_high, median_low

import msgspec

from fedpace.errors import InputError
from fedpace.ledger.settings import Settings
from fedpace.policy.registry import create_policy
from fedpace.runtime.child_process import (
    ChildExitedError,
    defer_interrupts,
    exit_with_parent,
    ignore_interrupts,
)
from fedpace.simulation.comparison.families import FAMILIES
from fedpace.simulation.comparison.metrics import Horizon, RunScore, get_horizons, score_run
from fedpace.simulation.comparison.tuning import TunedBaseline, tune_family
from fedpace.simulation.devices import create_devices
from fedpace.simulation.scenario import Scenario
from fedpace.simulation.tasks.registry import create_task
from fedpace.simulation.virtual.baselines import prepare_policy
from fedpace.simulation.virtual.engine import run_simulation
from fedpace.simulation.virtual.results import SimulationResult

# Receives the name of a stage, and its counts of finished and of all steps.
ProgressCallback = Callable[[str, int, int], None]


class Entry(msgspec.Struct, frozen=True):
    """One policy's configuration for a horizon, with one result per seed."""

    name: str
    settings: Settings
    results: list[SimulationResult]
    tuning: TunedBaseline | None = None  # None for the scenario's own policy.

    @property
    def sets_target(self) -> bool:
        return self.tuning is not None and FAMILIES[self.tuning.family].is_published


class Score(msgspec.Struct, frozen=True):
    """Medians over seeds. A target that is missed takes infinite time, for a speed-up of 0.

    With an even seed count, time and speed-up are the worse of the two middle values, because the
    mean of a miss and a success would report a speed-up for a target that was not reached.
    """

    name: str
    held_loss: float
    worst_class_loss: float
    time_to_target_seconds: float
    speedup: float
    speedups: list[float]  # By seed.
    uploaded_bytes: float  # Up to the horizon, as are the two fields below.
    rejected_share: float
    weight_shares: dict[str, float]


class Ranking(msgspec.Struct, frozen=True):
    horizon: Horizon
    targets: list[float]  # By seed: the lowest loss that a published baseline holds.
    entries: list[Entry]
    scores: list[Score]
    baseline_names: list[str]  # By seed: the published baseline that speed-ups are relative to.


class Comparison(msgspec.Struct, frozen=True):
    scenario: Scenario
    seeds: list[int]
    rankings: list[Ranking]  # For the early and the final horizon.


def compare_policies(
    scenario: Scenario,
    family_names: Sequence[str],
    *,
    seed_count: int,
    max_trial_count: int,
    process_count: int,
    cache_directory: Path | None,
    report_progress: ProgressCallback,
) -> Comparison:
    """Compare the scenario's own policy, untuned, with the tuned `family_names`."""
    _validate_comparison(scenario, family_names)
    seeds = [scenario.seed + 1 + index for index in range(seed_count)]
    tune = partial(
        tune_family, scenario, max_trial_count=max_trial_count, cache_directory=cache_directory
    )
    with _start_executor(process_count) as executor:
        tuned: list[TunedBaseline] = []
        report_progress("Tuning", 0, len(family_names))
        with defer_interrupts():
            futures = [executor.submit(tune, name) for name in family_names]
        for count, future in enumerate(as_completed(futures), 1):
            tuned += future.result()
            report_progress("Tuning", count, len(family_names))
        tuned.sort(key=lambda baseline: family_names.index(baseline.family))
        configured = [scenario, *(_configure_baseline(scenario, item) for item in tuned)]
        # Both horizons often choose the same configuration, which then runs once.
        distinct = [item for index, item in enumerate(configured) if item not in configured[:index]]
        runs = [msgspec.structs.replace(item, seed=seed) for item in distinct for seed in seeds]
        results = []
        with defer_interrupts():
            outputs = executor.map(partial(run_simulation, evaluate_training=False), runs)
        for result in outputs:
            results.append(result)
            report_progress("Comparing", len(results), len(runs))
    entries = []
    for item, tuning in zip(configured, [None, *tuned], strict=True):
        start = distinct.index(item) * seed_count
        name = tuning.family if tuning else f"{item.coordinator.policy.name} (untuned)"
        entries.append(Entry(name, item.coordinator, results[start : start + seed_count], tuning))
    rankings = [
        rank_entries(
            [
                item
                for item in entries
                if item.tuning is None or item.tuning.horizon == horizon.name
            ],
            horizon,
        )
        for horizon in get_horizons(scenario)
    ]
    return Comparison(scenario, seeds, rankings)


def rank_entries(entries: Sequence[Entry], horizon: Horizon) -> Ranking:
    """Score each entry against the fastest published baseline to each seed's target."""
    by_seed = list(zip(*(entry.results for entry in entries if entry.sets_target), strict=True))
    run_scores = [
        [score_run(*pair, horizon) for pair in zip(entry.results, by_seed, strict=True)]
        for entry in entries
    ]
    scores = [_score_entry(*pair, horizon) for pair in zip(entries, run_scores, strict=True)]
    published = {
        entry.name: runs
        for entry, runs in zip(entries, run_scores, strict=True)
        if entry.sets_target
    }
    names = [
        min((runs[index].seconds, name) for name, runs in published.items())[1]
        for index in range(len(by_seed))
    ]
    targets = [run.target_loss for run in run_scores[0]]
    return Ranking(horizon, targets, list(entries), scores, names)


def _score_entry(entry: Entry, runs: Sequence[RunScore], horizon: Horizon) -> Score:
    samples = [
        result.samples[int(result.get_times().searchsorted(horizon.time_seconds))]
        for result in entry.results
    ]
    speedups = [run.speedup for run in runs]
    totals = [sample.sum_cohorts() for sample in samples]
    shares = [sample.compute_weight_shares() for sample in samples]
    return Score(
        name=entry.name,
        held_loss=median(run.held_loss for run in runs),
        worst_class_loss=median(sample.inference.worst_class_loss for sample in samples),
        time_to_target_seconds=median_high(run.seconds for run in runs),
        speedup=median_low(speedups),
        speedups=speedups,
        uploaded_bytes=median(sample.uploaded_bytes for sample in samples),
        rejected_share=median(item.rejected_count / max(1, item.upload_count) for item in totals),
        weight_shares={name: median(item[name] for item in shares) for name in shares[0]},
    )


@contextmanager
def _start_executor(process_count: int) -> Iterator[Executor]:
    """On an exception or Ctrl-C, end the workers instead of waiting minutes for their trials."""
    context, other_children = (
        multiprocessing.get_context("spawn"),
        multiprocessing.active_children(),
    )
    with ProcessPoolExecutor(process_count, context, _initialize_worker) as executor:
        try:
            yield executor
        except BrokenExecutor as error:
            raise ChildExitedError("a comparison worker ended unexpectedly") from error
        except BaseException:
            for process in set(multiprocessing.active_children()) - set(other_children):
                process.terminate()
            raise


def _initialize_worker() -> None:
    ignore_interrupts()
    exit_with_parent()


def _configure_baseline(scenario: Scenario, baseline: TunedBaseline) -> Scenario:
    return FAMILIES[baseline.family].configure_scenario(scenario, baseline.point)


def _validate_comparison(scenario: Scenario, family_names: Sequence[str]) -> None:
    """Report invalid input before the tuning, which takes minutes."""
    published = [name for name, family in FAMILIES.items() if family.is_published]
    if set(family_names) - FAMILIES.keys() or not set(family_names) & set(published):
        raise InputError(
            f"baselines must be among {list(FAMILIES)} and include one of {published}, "
            f"got {list(family_names)}"
        )
    task = create_task(scenario.task, scenario.seed)
    create_devices(scenario, task, [])
    create_policy(prepare_policy(scenario, task).settings.policy)
