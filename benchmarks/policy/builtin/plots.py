"""Draws the two staleness failures, from the first seed."""

from collections.abc import Sequence
from pathlib import Path

import numpy as np
from matplotlib.figure import Figure
from msgspec.structs import replace

from benchmarks.policy.builtin.runner import Run, Runner
from benchmarks.policy.builtin.speedup import PendingReport, Report
from benchmarks.policy.builtin.stability import (
    BURST_SECONDS,
    create_burst_scenario,
    create_spiral_scenario,
)
from fedpace.policy.interface import PolicySpec
from fedpace.simulation.scenario import Scenario
from fedpace.simulation.virtual.results import SimulationResult

_OUTPUT_DIRECTORY = Path(__file__).parents[3] / "build" / "plots"
_SPIRAL_BOUND = 300
_BURST_POLICY = PolicySpec(
    "fedbuff",
    {
        "optimizer": "adam",
        "buffer_size": 40,
        "learning_rate": 0.0003,
        "decay_per_hour": 2,
        "averaging_fraction": 0.06,
    },
)
_SPIRAL_POLICY = PolicySpec(
    "fedbuff",
    {"optimizer": "adam", "learning_rate": 0.004, "decay_per_hour": 8, "averaging_fraction": 0.06},
)
_COLORS = ("C3", "black")


def draw_plots(runner: Runner, seeds: Sequence[int]) -> PendingReport:
    burst = create_burst_scenario(seeds[0], max_staleness=1_000_000, has_fresh_updates=True)
    spiral = create_spiral_scenario(seeds[0], f"coordinator.max_staleness={_SPIRAL_BOUND}")
    bursts, spirals = (
        [
            runner.submit_run(Run(item, evaluate_training=True))
            for item in (_replace_policy(scenario, policy), scenario)
        ]
        for scenario, policy in ((burst, _BURST_POLICY), (spiral, _SPIRAL_POLICY))
    )

    def collect_report() -> Report:
        _OUTPUT_DIRECTORY.mkdir(parents=True, exist_ok=True)
        paths = [_OUTPUT_DIRECTORY / f"policy-{name}.png" for name in ("burst", "spiral")]
        _draw_burst([future.result() for future in bursts]).savefig(paths[0], dpi=90)
        _draw_spiral([future.result() for future in spirals]).savefig(paths[1], dpi=90)
        return {"plot_paths": list(map(str, paths))}

    return collect_report


def _replace_policy(scenario: Scenario, policy: PolicySpec) -> Scenario:
    """As published, FedBuff makes a version of every full buffer, with no minimum interval."""
    settings = replace(scenario.coordinator, policy=policy, minimum_interval_seconds=0.0)
    return replace(scenario, coordinator=settings)


def _draw_burst(results: list[SimulationResult]) -> Figure:
    figure = Figure(figsize=(10, 3.6), layout="constrained")
    figure.suptitle("15,000 six-hour-old updates are admitted at minute 0")
    labels = ("FedBuff with Adam, 40 updates per version", "default policy")
    training_axes, inference_axes = figure.subplots(1, 2, sharey=True)
    for weights in ("training", "inference"):
        axes = training_axes if weights == "training" else inference_axes
        for result, label, color in zip(results, labels, _COLORS, strict=True):
            minutes = (result.get_times() - BURST_SECONDS) / 60
            losses = result.get_losses(weights)[minutes >= -20]
            axes.semilogy(minutes[minutes >= -20], losses, label=label, color=color)
        axes.set(xlabel="Minutes", ylabel=f"Held-out loss of the {weights} weights")
    axes.legend()
    return figure


def _draw_spiral(results: list[SimulationResult]) -> Figure:
    figure = Figure(figsize=(10, 3.6), layout="constrained")
    figure.suptitle(f"80% of the devices take 40 minutes; max_staleness = {_SPIRAL_BOUND}")
    share_axes, loss_axes = figure.subplots(1, 2)
    labels = ("FedBuff with Adam, 10 updates per version", "default policy")
    for result, label, color in zip(results, labels, _COLORS, strict=True):
        hours, slow = result.get_times() / 3600, [item.cohorts["slow"] for item in result.samples]
        rejected, uploaded = np.diff(
            [(item.rejected_count, item.upload_count) for item in slow], axis=0
        ).T
        share_axes.plot(hours[1:], 100 * rejected / np.maximum(uploaded, 1), color=color)
        loss_axes.semilogy(hours, result.get_losses(), label=label, color=color)
    share_axes.set(xlabel="Fleet hours", ylabel="Slow devices' uploads refused (%)")
    loss_axes.set(xlabel="Fleet hours", ylabel="Held-out loss of the inference weights")
    loss_axes.legend()
    return figure
