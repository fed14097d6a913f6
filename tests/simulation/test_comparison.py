import contextlib
import math
import subprocess
import sys
from pathlib import Path

import numpy as np
import psutil
import pytest

from fedpace.ledger.settings import Settings
from fedpace.log.etcd.process import has_terminated
from fedpace.simulation.comparison.families import FAMILIES
from fedpace.simulation.comparison.metrics import (
    Horizon,
    compute_held_loss,
    compute_time_to_target,
    get_horizons,
)
from fedpace.simulation.comparison.report import (
    describe_result,
    describe_seeds,
    format_row,
    is_fastest,
)
from fedpace.simulation.comparison.run import Comparison, Entry, Score, rank_entries
from fedpace.simulation.comparison.search import GeometricAxis, ListedAxis, Point, search_minimum
from fedpace.simulation.comparison.tuning import TrialRunner, TunedBaseline, tune_family
from fedpace.simulation.scenario import load_scenario
from fedpace.simulation.tasks.interface import Evaluation
from fedpace.simulation.virtual.engine import run_simulation
from fedpace.simulation.virtual.results import CohortTotals, Sample, SimulationResult
from tests.support.simulations import MeanTask, load_small_scenario
from tests.support.waiting import wait_until

TIMES = np.arange(8.0)
HORIZON = Horizon("final", start_seconds=0, time_seconds=5, hold_seconds=2)


def create_entry(losses: list[float], family: str | None) -> Entry:
    samples = [
        Sample(time, 0, Evaluation(loss), None, 0, {"all": CohortTotals()})
        for time, loss in zip(TIMES, losses, strict=True)
    ]
    tuning = TunedBaseline(family, "final", {}, Settings(), None, 1, True) if family else None
    return Entry(family or "own", Settings(), [SimulationResult([], samples, 0, "")], tuning)


def test_horizons_are_4_and_12_hours_or_follow_the_drift() -> None:
    early, final = get_horizons(load_scenario("correlated"))
    assert (early[1:], final[1:]) == ((0, 4 * 3600, 7200), (0, 12 * 3600, 7200))
    assert get_horizons(load_scenario("drift"))[0][1:] == (6 * 3600, 8 * 3600, 7200)


def test_target_counts_only_once_it_is_held() -> None:
    losses = np.array([9, 1, 1, 5, 2, 2, 1, 0])
    assert compute_time_to_target(TIMES, losses, 2, HORIZON) == 4
    assert compute_time_to_target(TIMES, losses, 1, HORIZON) == math.inf
    assert compute_time_to_target(TIMES, losses, 5, HORIZON._replace(start_seconds=3)) == 1
    assert compute_held_loss(TIMES, losses, HORIZON) == 2
    assert compute_held_loss(TIMES[:7], losses[:7], HORIZON) == math.inf


def test_speedup_is_against_the_best_published_baseline() -> None:
    entries = [
        create_entry([9, 3, 3, 3, 3, 3, 3, 3], None),
        create_entry([9, 8, 7, 6, 3, 3, 3, 2], "fedbuff_adam"),
        create_entry([9, 4, 4, 4, 4, 4, 4, 4], "ca2fl"),
        create_entry([9, 9, 1, 1, 1, 1, 1, 1], "fedbuff_orthogonal"),
    ]
    ranking = rank_entries(entries, HORIZON)
    assert ranking.targets == [3]
    assert [score.speedup for score in ranking.scores] == [4, 1, 0, 2]


def test_target_missed_on_half_of_the_seeds_has_no_speedup() -> None:
    reached, missed = create_entry([9] + [3] * 7, None), create_entry([9] * 8, None)
    baseline = create_entry([9, 8, 7, 6, 3, 3, 3, 3], "fedbuff_adam")
    entries = [
        Entry("own", Settings(), reached.results + missed.results),
        Entry("baseline", Settings(), 2 * baseline.results, baseline.tuning),
    ]
    score = rank_entries(entries, HORIZON).scores[0]
    assert (score.speedups, score.speedup, score.time_to_target_seconds) == ([4, 0], 0, math.inf)


def compute_bowl_loss(point: Point) -> float:
    return 1 + math.log(point["rate"] / 1024) ** 2 + (point["momentum"] - 0.9) ** 2


def test_search_extends_the_grid_to_a_distant_minimum() -> None:
    axes = {"rate": GeometricAxis(2), "momentum": ListedAxis([0, 0.5, 0.9, 1.5])}
    starts = [{"rate": 1.0, "momentum": 0.0}]
    result = search_minimum(compute_bowl_loss, axes, starts, max_trial_count=50)
    assert result == ({"rate": 1024, "momentum": 0.9}, 1, True)
    limited = search_minimum(compute_bowl_loss, axes, starts, max_trial_count=5)
    assert (limited.point["rate"], limited.is_converged) == (8, False)


def test_search_lowers_the_rate_until_a_trial_stops_diverging() -> None:
    def compute_loss(point: Point) -> float:
        return 1 / point["rate"] if point["rate"] <= 2 else math.inf

    axes = {"rate": GeometricAxis(2)}
    assert search_minimum(compute_loss, axes, [{"rate": 64}], max_trial_count=20).loss == 0.5


def test_search_follows_a_diagonal_valley() -> None:
    def compute_loss(point: Point) -> float:
        return 10 * abs(point["x"] - point["y"]) + abs(point["x"] - 8) + 1

    axes, starts = dict.fromkeys("xy", GeometricAxis(2)), [{"x": 1.0, "y": 1.0}]
    result = search_minimum(compute_loss, axes, starts, diagonals=["xy"], max_trial_count=40)
    assert result.point == {"x": 8, "y": 8}


@pytest.mark.parametrize("name", FAMILIES)
def test_every_family_is_tuned_to_a_finite_loss(name: str) -> None:
    scenario = load_small_scenario("correlated", "device_count=10", "duration_seconds=7000")
    early, final = tune_family(scenario, name, max_trial_count=6)
    assert (early.horizon, final.horizon) == ("early", "final")
    assert final.held_loss is not None
    assert final.held_loss < 1
    assert final.settings.policy.options["averaging_fraction"] > 0


def test_cache_serves_repeated_trials_of_the_same_task_only(tmp_path: Path) -> None:
    scenario = load_small_scenario("correlated")
    expected = TrialRunner(MeanTask(), tmp_path).get_curve(scenario, 3000)

    def is_simulated(task: MeanTask, end_seconds: float) -> bool:
        runner = TrialRunner(task, tmp_path)
        task.trained_jobs.clear()
        assert np.array_equal(runner.get_curve(scenario, end_seconds)[0][:11], expected[0])
        return bool(task.trained_jobs)

    assert not is_simulated(MeanTask(), 2000)
    assert is_simulated(MeanTask(), 4000)
    assert is_simulated(MeanTask(target=2), 3000)
    for path in tmp_path.iterdir():
        path.write_bytes(b"truncated")
    assert is_simulated(MeanTask(), 3000)


def test_workers_end_after_sigkill_of_the_command(tmp_path):
    command = [sys.executable, "-m", "fedpace", "compare", "correlated", "--processes=2"]
    children = []
    with subprocess.Popen(command, cwd=tmp_path, stderr=subprocess.DEVNULL) as process:
        try:
            # Two workers, and the resource tracker.
            wait_until(lambda: len(psutil.Process(process.pid).children()) >= 3)
            children = psutil.Process(process.pid).children()
            # A worker that has not started yet would end on its closed pipe anyway.
            wait_until(lambda: sum(sum(item.cpu_times()[:2]) > 2 for item in children) >= 2)
            process.kill()
            wait_until(lambda: all(map(has_terminated, children)))
        finally:
            process.kill()
            for child in children:
                with contextlib.suppress(psutil.NoSuchProcess):
                    child.kill()


@pytest.mark.parametrize(
    ("own_losses", "expected_text", "expected_highlights"),
    [
        ([9, 3, 3, 3, 3, 3, 3, 3], "4.00 times as fast as the best", [True, False]),
        ([9, 9, 9, 9, 9, 3, 3, 3], "took 1.25 times as long as the best", [False, True]),
        ([9, 4, 4, 4, 4, 4, 4, 4], "did not reach the final target loss of 3", [False, True]),
    ],
)
def test_report_states_and_highlights_the_true_result(
    own_losses: list[float], expected_text: str, expected_highlights: list[bool]
) -> None:
    baseline = create_entry([9, 8, 7, 6, 3, 3, 3, 2], "fedbuff_adam")
    ranking = rank_entries([create_entry(own_losses, None), baseline], HORIZON)
    assert expected_text in describe_result(Comparison(load_scenario("demo"), [1], [ranking]))
    assert [is_fastest(score, ranking) for score in ranking.scores] == expected_highlights


def test_headline_names_every_baseline_that_a_ratio_was_measured_against() -> None:
    fast, slow = [9, 8, 3, 3, 3, 3, 3, 3], [9, 8, 7, 6, 3, 3, 3, 3]
    entries = []
    for family, curves in {
        None: [fast, fast],
        "fedbuff_adam": [fast, slow],
        "fedasync": [slow, fast],
        "ca2fl": [[9, 8, 7, 3, 3, 3, 3, 3]] * 2,  # The best median, but never the fastest.
    }.items():
        entries.append(create_entry(curves[0], family))
        entries[-1].results.extend(create_entry(curves[1], family).results)
    ranking = rank_entries(entries, HORIZON)
    text = describe_result(Comparison(load_scenario("demo"), [1, 2], [ranking]))
    assert "1.00 times as fast as the best published baseline (fedbuff_adam or fedasync" in text
    assert f"Its speed-up is {format_row(ranking.scores[0])[4]}, from each seed's own" in text


@pytest.mark.parametrize(
    ("seeds", "expected_text"),
    [([1], "from seed 1."), ([1, 2], "the worse of the two."), ([1, 2, 3], "in parentheses.")],
)
def test_report_says_when_a_figure_is_no_median(seeds, expected_text) -> None:
    assert describe_seeds(Comparison(load_scenario("demo"), seeds, [])).endswith(expected_text)


def test_printed_range_contains_the_printed_median() -> None:
    score = Score("own", 1, 1, 1, 1.04, [1.01, 1.04, 1.044], 0, 0, {})
    assert "1.04x (1.01-1.04)" in format_row(score)


@pytest.mark.parametrize("max_trial_count", [1, 2, 6])
def test_tuning_runs_at_most_the_trial_limit(max_trial_count: int) -> None:
    scenario = load_small_scenario("correlated", "duration_seconds=1400")
    tuned = tune_family(scenario, "fedbuff_adam", max_trial_count=max_trial_count)
    assert all(0 < item.trial_count <= max_trial_count for item in tuned)


@pytest.mark.parametrize("setting", ["validation.mode=required", "evaluation.hook=hooks:score"])
def test_baseline_is_served_whatever_the_scenario_gates_on(setting: str) -> None:
    scenario = load_small_scenario("correlated", "duration_seconds=1400", f"coordinator.{setting}")
    family = FAMILIES["fedasync"]
    last = run_simulation(family.configure_scenario(scenario, family.start)).samples[-1]
    assert last.inference_version == last.version > 0
