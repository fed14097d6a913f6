"""Checks that training does no harm: warm starts, a week with drift, bursts and the spiral.

Loss ratios are the worst over the seeds.
"""

from collections.abc import Sequence
from itertools import product
from statistics import median

import numpy as np
from msgspec.structs import replace

from benchmarks.policy.builtin.cases import Case, list_tasks
from benchmarks.policy.builtin.pretraining import Pretraining
from benchmarks.policy.builtin.runner import Run, Runner
from benchmarks.policy.builtin.speedup import PendingReport, Report, Results
from fedpace.simulation.comparison.metrics import HOLD_SECONDS, Horizon, compute_time_to_target
from fedpace.simulation.scenario import Drift, Interruption, Scenario
from fedpace.simulation.virtual.results import SimulationResult

_HOUR, _DAY = 3600.0, 86400.0
_DRIFT_SECONDS = (0.5 * _DAY, 4.5 * _DAY)
BURST_SECONDS = 9 * _HOUR
_BURST_WINDOW_SECONDS = 1200.0
# The six-hour outage spans about 2,000 versions.
_BURST_BOUNDS = {"admitted": 5000, "refused": 1200}


def measure_warm_starts(runner: Runner, seeds: Sequence[int]) -> PendingReport:
    """The peak loss during eight hours from a pretrained model, over its initial loss."""
    runs = {}
    for case in map(Case._make, product(list_tasks(), ("independent", "correlated", "all_slow"))):
        scenarios = [
            case.create_scenario(seed, "evaluation_interval_seconds=120") for seed in seeds
        ]
        # Longer pretraining overfits Fashion-MNIST, and a poor start would be easy to keep.
        step_count = 3000 if case.task == "fashion" else 15000
        starts = {
            "federated": Pretraining("adam", step_count, is_central=False),
            "central": Pretraining("adam", step_count, is_central=True),
            "light": Pretraining("sgd", 300, is_central=True),
        }
        for name, pretraining in starts.items():
            runs[f"{case.name}/{name}"] = [
                runner.submit_run(Run(item, 8 * _HOUR, pretraining, True)) for item in scenarios
            ]

    def collect_case(results: Results) -> Report:
        inference, training = (
            np.array([future.result().get_losses(weights) for future in results])
            for weights in ("inference", "training")
        )
        return {
            "initial_loss": np.median(inference[:, 0]),
            "inference_peak_ratio": (inference / inference[:, :1]).max(),
            "training_peak_ratio": (training / training[:, :1]).max(),
            "final_ratio": (inference[:, -1] / inference[:, 0]).max(),
        }

    def collect_report() -> Report:
        cases = {name: collect_case(results) for name, results in runs.items()}
        return cases | {
            "warm_start_peak_loss_ratio": max(
                row["inference_peak_ratio"] for row in cases.values()
            ),
            "warm_start_peak_training_loss_ratio": max(
                row["training_peak_ratio"] for row in cases.values()
            ),
        }

    return collect_report


def measure_week(runner: Runner, seeds: Sequence[int]) -> PendingReport:
    """Hours after each drift until the loss is within 25% of its value before the first one."""
    drifts = tuple(Drift(seconds, 2) for seconds in _DRIFT_SECONDS)
    case, changes = (
        Case("autoencoder", "correlated"),
        ("device_count=1000", "duration_seconds=604800"),
    )
    scenarios = [replace(case.create_scenario(seed, *changes), drifts=drifts) for seed in seeds]
    results = [runner.submit_run(Run(scenario)) for scenario in scenarios]

    def collect_seed(result: SimulationResult) -> list[float]:
        times, losses = result.get_times(), result.get_losses()
        target = 1.25 * float(np.interp(_DRIFT_SECONDS[0], times, losses))
        horizons = [Horizon("drift", seconds, seconds, HOLD_SECONDS) for seconds in _DRIFT_SECONDS]
        hours = [compute_time_to_target(times, losses, target, item) / _HOUR for item in horizons]
        first, second = _DRIFT_SECONDS
        periods = [(times > first + 6 * _HOUR) & (times <= second), times > second + 6 * _HOUR]
        rises = [(losses[mask] / np.minimum.accumulate(losses[mask])).max() for mask in periods]
        return [*hours, max(rises), losses[-1]]

    def collect_report() -> Report:
        first, fifth, rises, losses = zip(
            *(collect_seed(item.result()) for item in results), strict=True
        )
        return {
            "day_1_recovery_hours": median(first),
            "day_5_recovery_hours": median(fifth),
            "peak_ratio_to_lowest_loss": max(rises),
            "final_loss": median(losses),
        }

    return collect_report


def create_burst_scenario(seed: int, *, max_staleness: int, has_fresh_updates: bool) -> Scenario:
    """About 15,000 of 32,000 devices upload six-hour-old updates at BURST_SECONDS."""
    scenario = Case("autoencoder", "correlated").create_scenario(
        seed,
        "device_count=32000",
        f"duration_seconds={BURST_SECONDS + _BURST_WINDOW_SECONDS}",
        "evaluation_interval_seconds=20",
        f"coordinator.max_staleness={max_staleness}",
    )
    others = scenario.cohorts
    isolated = [
        replace(item, name=f"isolated_{item.name}", share=2.5 * item.share) for item in others
    ]
    names = tuple(item.name for item in isolated)
    outage = Interruption(3 * _HOUR, 6 * _HOUR, cohorts=names)
    reboots = []
    if not has_fresh_updates:
        outage = replace(outage, reconnect_seconds=1)
        reboots.append(
            Interruption(BURST_SECONDS - 120, _HOUR, cohorts=tuple(item.name for item in others))
        )
    # The devices leave again after their upload, so that only the burst itself has an effect.
    reboots.append(Interruption(BURST_SECONDS + outage.reconnect_seconds, _HOUR, cohorts=names))
    return replace(
        scenario, cohorts=(*others, *isolated), outages=(outage,), reboots=tuple(reboots)
    )


def measure_bursts(runner: Runner, seeds: Sequence[int]) -> PendingReport:
    """Losses in the 20 minutes after the burst, over those before it.

    With fresh updates, the training weights' loss fluctuates by itself, so it is compared with
    the 20 minutes before: peak with peak, and mean with mean. `no_burst` shows that fluctuation.
    """
    runs = {}
    for (name, bound), has_fresh in product(_BURST_BOUNDS.items(), (True, False)):
        scenarios = [
            create_burst_scenario(seed, max_staleness=bound, has_fresh_updates=has_fresh)
            for seed in seeds
        ]
        results = [runner.submit_run(Run(item, evaluate_training=True)) for item in scenarios]
        runs[name if has_fresh else f"{name}_alone"] = (results, has_fresh)

    controls = [
        create_burst_scenario(seed, max_staleness=5000, has_fresh_updates=True) for seed in seeds
    ]
    controls = [
        replace(item, outages=(replace(item.outages[0], duration_seconds=_DAY),))
        for item in controls
    ]
    runs["no_burst"] = (
        [runner.submit_run(Run(item, evaluate_training=True)) for item in controls],
        True,
    )

    def collect_seed(result: SimulationResult, has_fresh_updates: bool) -> Report:
        times, inference = result.get_times(), result.get_losses()
        index = int(times.searchsorted(BURST_SECONDS))
        first = 2 * index + 1 - len(times) if has_fresh_updates else index
        training = result.get_losses("training")
        before, after = training[first : index + 1], training[index + 1 :]
        start, end = (result.samples[index + offset].sum_cohorts() for offset in (0, 4))
        return {
            "inference_peak_ratio": inference[index + 1 :].max() / inference[index],
            "training_peak_ratio": after.max() / before.max(),
            "training_mean_ratio": after.mean() / before.mean(),
            "applied_count": end.applied_count - start.applied_count,
            "rejected_count": end.rejected_count - start.rejected_count,
        }

    def collect_case(results: Results, has_fresh_updates: bool) -> Report:
        rows = [collect_seed(future.result(), has_fresh_updates) for future in results]
        return {name: max(row[name] for row in rows) for name in rows[0]}

    return lambda: {name: collect_case(*arguments) for name, arguments in runs.items()}


def create_spiral_scenario(seed: int, *assignments: str) -> Scenario:
    return Case("autoencoder", "spiral").create_scenario(
        seed, "device_count=4000", "coordinator.scheduling.job_rate_per_second=0", *assignments
    )


def measure_spiral(runner: Runner, seeds: Sequence[int]) -> PendingReport:
    results = [runner.submit_run(Run(create_spiral_scenario(seed))) for seed in seeds]

    def collect_report() -> Report:
        samples = [future.result().samples[-1] for future in results]
        totals = [sample.sum_cohorts() for sample in samples]
        curves = [(item.result().get_times(), item.result().get_losses()) for item in results]
        losses = [np.interp(np.arange(2, 15, 2) * _HOUR, *curve) for curve in curves]
        return {
            "applied_share": min(item.applied_count / item.upload_count for item in totals),
            "slow_upload_share": median(
                sample.cohorts["slow"].upload_count / item.upload_count
                for sample, item in zip(samples, totals, strict=True)
            ),
            "slow_weight_share": median(item.compute_weight_shares()["slow"] for item in samples),
            "losses_every_two_hours": np.median(losses, axis=0).tolist(),
            "largest_two_hour_loss_ratio": max((row[1:] / row[:-1]).max() for row in losses),
        }

    return collect_report
