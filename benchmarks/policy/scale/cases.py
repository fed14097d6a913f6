"""The cases: a problem on a fleet. Every policy gets the same job rate."""

import re
from typing import NamedTuple

from msgspec.structs import replace

from benchmarks.policy.features import Reporting
from benchmarks.policy.scale import confirmation, development, held_out, unseen
from fedpace.simulation.scenario import Interruption, Scenario, load_scenario

JOB_RATE_PER_SECOND, SAMPLE_SECONDS, _DURATION_SECONDS = 2, 180, 8 * 3600
# In the fleet `outage`, the devices that hold the minority's classes are disconnected.
_OUTAGE = Interruption(3600, 4 * 3600, cohorts=("slow",))
# In the fleet `regional_outage`, 15,000 of 120,000 devices are online and then lose their backhaul.
_REGIONAL_OUTAGE = Interruption(3600, 6 * 3600, share=0.18)


class Case(NamedTuple):
    problem: str
    fleet: str  # A built-in scenario, `outage` or `regional_outage`.
    device_count: int
    reporting: Reporting | None = None  # None: the case runs with every kind.

    @property
    def name(self) -> str:
        return f"{self.problem}-{self.fleet}"

    def create_scenario(self, seed: int, *assignments: str) -> Scenario:
        """Return the scenario without validation, deadlines or compact transfers."""
        scenario = load_scenario(
            "correlated" if self.fleet.endswith("outage") else self.fleet,
            [
                f"seed={seed}",
                f"device_count={self.device_count}",
                f"duration_seconds={_DURATION_SECONDS}",
                f"evaluation_interval_seconds={SAMPLE_SECONDS}",
                "validation_share=0",
                "task.name=benchmarks.policy.scale.task:ScaleTask",
                f"task.options.problem={self.problem}",
                f"coordinator.scheduling.job_rate_per_second={JOB_RATE_PER_SECOND}",
                "coordinator.scheduling.compact_transfers=false",
                *assignments,
            ],
        )
        if self.fleet == "regional_outage":
            return replace(scenario, outages=(_REGIONAL_OUTAGE,))
        if self.fleet != "outage":
            return scenario
        fast, slow = scenario.cohorts
        cohorts = fast, replace(slow, training_seconds=fast.training_seconds)
        return replace(scenario, cohorts=cohorts, outages=(_OUTAGE,))


_CASES = [
    Case("keyword", "correlated", 40_000),
    Case("bearing", "independent", 40_000),
    Case("appliance", "outage", 20_000),
    Case("convolution", "correlated", 120_000),
    Case("convolution", "all_slow", 20_000),
    Case("autoencoder", "correlated", 40_000),
    Case("autoencoder", "all_slow", 20_000),
    Case("residual", "independent", 40_000),
    Case("residual", "radio_window", 20_000),
    Case("tokens", "mostly_slow", 20_000),
    Case("softmax", "independent", 40_000),
    Case("factorization", "correlated", 40_000),
    Case("forecaster", "mostly_slow", 20_000),
    Case("forecaster", "correlated", 40_000),
    Case("density", "correlated", 40_000),
    Case("clicks", "independent", 40_000),
    Case("gated", "mostly_slow", 20_000),
    Case("deep", "radio_window", 20_000),
    Case("recurrent", "correlated", 40_000),
    Case("recurrent", "mostly_slow", 20_000),
    Case("attention", "independent", 40_000),
    Case("attention", "all_slow", 20_000),
    Case("experts", "correlated", 120_000),
    Case("experts", "independent", 40_000),
    Case("meter_anomaly", "regional_outage", 120_000, Reporting.LOSS),
    Case("feeder_voltage", "mostly_slow", 20_000, Reporting.LOSS),
    Case("theft", "independent", 80_000, Reporting.VALIDATION),
    Case("load_signature", "correlated", 50_000, Reporting.VALIDATION),
    Case("battery_survival", "mostly_slow", 30_000, Reporting.NOTHING),
    Case("solar_quantiles", "independent", 60_000, Reporting.NOTHING),
]
CASE_SETS = {
    "scale": [case for case in _CASES if case.problem in development.PROBLEMS],
    "scale_confirmation": [case for case in _CASES if case.problem in confirmation.PROBLEMS],
    "scale_held_out": [case for case in _CASES if case.problem in held_out.PROBLEMS],
    "scale_unseen": [case for case in _CASES if case.problem in unseen.PROBLEMS],
}


def list_cases(set_name: str, pattern: str = "") -> list[Case]:
    return [case for case in CASE_SETS[set_name] if re.search(pattern, case.name)]
