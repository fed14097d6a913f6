"""Tunes the baselines of the given cases on seed 0, and updates `tuned_baselines.json`.

Each search also starts from the recorded points, so running it again continues the search:

    python -m benchmarks.policy.builtin.tune_baselines autoencoder/correlated
"""

from concurrent.futures import ProcessPoolExecutor, as_completed
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from benchmarks.policy.builtin.cases import BASELINES_PATH, Baseline, Case, read_baselines
from benchmarks.policy.features import configure_baseline
from fedpace.cli.options import split_list
from fedpace.simulation.comparison.families import FAMILIES
from fedpace.simulation.comparison.tuning import DEFAULT_TRIAL_COUNT, tune_family


def tune_case(case: Case, family: str, trial_count: int, cache: Path | None) -> list[Baseline]:
    recorded = case.get_baselines("early") + case.get_baselines("final")
    results = tune_family(
        configure_baseline(case.create_scenario(seed=0)),
        family,
        max_trial_count=trial_count,
        cache_directory=cache,
        extra_starts=[item.point for item in recorded if item.family == family],
    )
    return [
        msgspec.convert(case._asdict() | msgspec.structs.asdict(result), Baseline)
        for result in results
        if result.held_loss is not None
    ]


def get_baseline_key(baseline: Baseline) -> tuple[str, ...]:
    return (baseline.task, baseline.scenario, baseline.family, baseline.horizon)


def tune_baselines(
    cases: Annotated[list[str], typer.Argument(metavar="TASK/SCENARIO...")],
    families: str = ",".join(FAMILIES),
    trials: int = DEFAULT_TRIAL_COUNT,
    processes: int | None = None,
    cache: Path | None = None,
) -> None:
    baselines = {get_baseline_key(item): item for item in read_baselines()}
    with ProcessPoolExecutor(processes) as executor:
        futures = [
            executor.submit(tune_case, Case(*name.split("/")), family, trials, cache)
            for name in cases
            for family in split_list(families)
        ]
        for future in as_completed(futures):
            for baseline in future.result():
                typer.echo(baseline)
                baselines[get_baseline_key(baseline)] = baseline
            rows = [msgspec.json.encode(baselines[key]) for key in sorted(baselines)]
            BASELINES_PATH.write_bytes(b"[\n" + b",\n".join(rows) + b"\n]\n")


if __name__ == "__main__":
    typer.run(tune_baselines)
