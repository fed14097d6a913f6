"""Counts the problems that monitoring raises in simulated fleets; see journal/monitoring.md.

    python -m experiments.monitoring_alarms [CASE_PATTERN] [VARIANT...]

The simulator keeps no timeline, and fills in norms and losses only in a copy of the rows. This
script replaces its coordinator with one that does both.
"""

import sys
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from unittest.mock import patch

import msgspec

from benchmarks.policy.suite.catalog import list_cases
from fedpace.ledger.timeline.state import Timeline
from fedpace.monitoring.movement import Movement, classify_movement, select_compared_versions
from fedpace.monitoring.quality import QualityAssessment
from fedpace.policy.interface import PolicySpec
from fedpace.runtime.cores import get_core_count
from fedpace.simulation.virtual import engine
from fedpace.simulation.virtual.coordinator import VirtualCoordinator

# "tiny" is FedBuff with a rate that cannot learn. "restarted" begins where a healthy run ended.
VARIANTS = [
    *("healthy", "restarted", "tiny", "tiny-probed"),
    *("healthy-validated", "restarted-validated", "tiny-validated"),
]


class MonitoredCoordinator(VirtualCoordinator):
    latest = None

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.state.metadata.timeline = Timeline()
        self.trainings = [self.checkpoint.training]
        MonitoredCoordinator.latest = self

    def _select_trained_updates(self, now_seconds):
        selection = super()._select_trained_updates(now_seconds)
        for number, row in zip(selection.numbers.tolist(), selection.rows, strict=True):
            stored = self.state.updates.get_row(number)
            stored["norm"], stored["training_loss"] = row["norm"], row["training_loss"]
        return selection

    def publish_version(self, *arguments):
        publication = super().publish_version(*arguments)
        is_probe = self.state.get_current_entry().probe is not None
        self.trainings.append(self.trainings[-1] if is_probe else self.checkpoint.training)
        return publication


def run_case(name, variant):
    (case,) = list_cases("development", f"^{name}$")
    scenario, task, initial_weights = case.get_scenario(), case.create_task(), None
    if not variant.endswith("validated"):
        scenario = msgspec.structs.replace(scenario, validation_share=0.0)
    if variant.startswith("restarted"):
        served = []
        engine.run_simulation(scenario, task=task, observer=lambda _, item: served.append(item))
        initial_weights = served[-1]
    if variant.startswith("tiny"):
        policy = PolicySpec("fedbuff", {"learning_rate": 1e-4})
        settings = msgspec.structs.replace(scenario.coordinator, policy=policy)
        if variant.endswith("probed"):
            validation = msgspec.structs.replace(settings.validation, probes="on")
            settings = msgspec.structs.replace(settings, validation=validation)
        scenario = msgspec.structs.replace(scenario, coordinator=settings)
    codes, trends, messages = Counter(), [], {}

    def assess_sample(sample, weights):
        coordinator, movement = MonitoredCoordinator.latest, Movement.UNKNOWN
        if versions := select_compared_versions(coordinator.state):
            movement = classify_movement(*(coordinator.trainings[item] for item in versions))
        assessment = QualityAssessment(coordinator.state, sample.time_seconds)
        quality, problems = assessment.build_report(movement, {})
        trends.append(quality.trend)
        for problem in problems:
            codes[problem.code] += 1
            messages[problem.code] = problem.message

    with patch.object(engine, "VirtualCoordinator", MonitoredCoordinator):
        samples = engine.run_simulation(
            scenario,
            task=task,
            initial_weights=initial_weights,
            evaluate_training=False,
            observer=assess_sample,
        ).samples
    return (
        f"{name:16} {variant:20} {case.start:10} drifts={len(scenario.drifts)} "
        f"loss={samples[-1].inference.loss / samples[0].inference.loss:.3f} "
        f"{trends[-1]:10} {dict(Counter(trends))} {dict(codes)} of {len(samples)} {messages}"
    )


if __name__ == "__main__":
    pattern, *variants = sys.argv[1:] or [""]
    names = [item.name for item in list_cases("development", pattern)]
    runs = [(name, variant) for variant in variants or VARIANTS for name in names]
    with ProcessPoolExecutor(get_core_count()) as executor:
        for line in executor.map(run_case, *zip(*runs, strict=True)):
            print(line, flush=True)
