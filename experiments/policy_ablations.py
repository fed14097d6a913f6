"""Removes one part of the default policy at a time, or adds a rejected one.

    python -m experiments.policy_ablations PROCESS_COUNT [VARIANT ...]

It prints each variant's speed-up on the development cases of up to 1,000 devices. The results are
in journal/policy-generalization.md.
"""

import math
import sys
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack
from statistics import geometric_mean
from unittest.mock import patch

import numpy as np

from benchmarks.policy.cache import DEFAULT_CACHE_DIRECTORY
from benchmarks.policy.features import Features, Reporting
from benchmarks.policy.suite.catalog import list_cases
from benchmarks.policy.suite.comparison import run_baselines
from benchmarks.policy.suite.curves import simulate_curve
from benchmarks.policy.suite.scoring import score_curve
from fedpace.released.policies.fedpace_3 import curvature, rate, reversal, signals, weighting
from fedpace.simulation.comparison.metrics import get_horizons

CASES = "^(linear-[14]|mlp-[145]|residual-[14]|normalized-[124]|convolutional-[14]|recurrent-[12]|"
CASES += "embedding-[14]|adapter-[13]|readings-1)$"


class AgreementController:
    """Rejected: multiplies the rate until the oscillation's excess loss is four times the progress.

    Both are inner products of the mean update: with the base model's deviation from its average,
    and with that average's recent movement.
    """

    def __init__(self):
        self._advance_signals, self._compute_size = signals.advance_signals, rate.compute_step_size
        self._average = self._reference = None
        self._count, self._excess, self._progress, self._log_multiplier = 0, 0.0, 0.0, 0.0

    def advance_signals(self, state, context, sums, offsets, **options):
        self._count += 1
        count, update, base = self._count, sums[0], context.parameters + offsets[0]
        if self._average is None:
            self._average = self._reference = base
        self._average = self._average + (base - self._average) / (0.15 * count + 4)
        share = 1 / max(3, 0.1 * count)
        self._excess += share * (-float(update @ (base - self._average)) - self._excess)
        progress = 4 * float(update @ (self._average - self._reference))
        self._progress += share * (progress - self._progress)
        self._reference = self._reference + (self._average - self._reference) / max(1, 0.3 * count)
        error = (self._progress - self._excess) / (abs(self._progress) + abs(self._excess) or 1)
        self._log_multiplier += (error - self._log_multiplier) / (count + 20)
        return self._advance_signals(state, context, sums, offsets, **options)

    def compute_step_size(self, *arguments, **options):
        return math.exp(self._log_multiplier) * self._compute_size(*arguments, **options)


def list_controller_changes():
    controller = AgreementController()
    return [
        (signals, "advance_signals", controller.advance_signals),
        (rate, "compute_step_size", controller.compute_step_size),
    ]


# Each function returns (module, attribute, replacement) triples.
VARIANTS = {
    "default": lambda: [],
    "no_correction": lambda: [(curvature, "_MAX_CORRECTION_RATIO", 1e-9)],
    "no_eigenbasis": lambda: [(curvature, "refine_basis", lambda basis, *_: basis)],
    "newton_only": lambda: [(curvature, "_precondition_update", lambda x, roots: x / roots**1.5)],
    "muon_only": lambda: [
        (curvature, "_precondition_update", lambda x, _: _orthogonalize_update(x))
    ],
    "no_averaging": lambda: [(rate, "compute_averaging_window", lambda *_: 1.0)],
    "no_annealing": lambda: [(rate, "_ANNEALING_AGE", 1e9)],
    "no_trust_radius": lambda: [(rate, f"_{n}_TRUST_RADIUS", 1e9) for n in ("NARROW", "WIDE")],
    "no_newton_limit": lambda: [(rate, "_MAX_NEWTON_SHARE", 1e9)],
    "no_discount": lambda: [(weighting, "_RECENT_AGE_SHARE", 1e9)],
    "no_participation": lambda: [
        (weighting, "_compute_participation", lambda _, batch: np.ones(len(batch.norm)))
    ],
    "no_reversal": lambda: [(reversal, "_MAX_RISE", 1e9)],
    "agreement_controller": list_controller_changes,
}


def _orthogonalize_update(update):
    direction = curvature.orthogonalize_matrix(update)
    return direction * (np.linalg.norm(update) / (np.linalg.norm(direction) or 1))


def score_variant(variant, case_name):
    (case,) = list_cases("development", f"^{case_name}$")
    scenario, task = case.get_scenario(1), case.create_task(1)
    with ExitStack() as stack:
        for module, name, value in VARIANTS[variant]():
            stack.enter_context(patch.object(module, name, value))
        curve = simulate_curve(Features().configure_policy(scenario, Reporting.LOSS), task)
    baselines = run_baselines(case, 1, Features(), DEFAULT_CACHE_DIRECTORY)
    start_losses = [curve.losses[0]] * len(curve.losses)
    return score_curve(curve, baselines, start_losses, get_horizons(scenario))


def main(process_count, *variants):
    names = [case.name for case in list_cases("development", CASES)]
    with ProcessPoolExecutor(int(process_count)) as executor:
        futures = {
            variant: [executor.submit(score_variant, variant, name) for name in names]
            for variant in variants or VARIANTS
        }
        for variant, items in futures.items():
            scores = [item.result() for item in items]
            speedup = geometric_mean(value for score in scores for value in score[:2])
            early_speedup = geometric_mean(score.speedup_to_90_percent for score in scores)
            loss_ratio = geometric_mean(score.final_loss_ratio for score in scores)
            print(
                f"{variant}: speed-up {speedup:.2f}, to 90% {early_speedup:.2f}, "
                f"final loss {loss_ratio:.3f}",
                flush=True,
            )


if __name__ == "__main__":
    main(*sys.argv[1:])
