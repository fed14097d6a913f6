"""Which of the coordinator's features each side of a comparison may use."""

from collections.abc import Sequence
from dataclasses import dataclass
from enum import StrEnum

from fedpace.files.toml_files import apply_assignments
from fedpace.simulation.scenario import Scenario


class Reporting(StrEnum):
    """What the devices tell the coordinator besides their updates."""

    VALIDATION = "validation"  # And the training loss.
    LOSS = "loss"
    NOTHING = "nothing"


class Scheduling(StrEnum):
    """Who gets deadlines and compact transfers."""

    NEITHER = "neither"
    POLICY = "policy"
    BOTH = "both"


_NO_VALIDATION = 'coordinator.validation.mode="off"'
_NO_SCHEDULING = (
    "coordinator.scheduling.compact_transfers=false",
    "coordinator.scheduling.deadline_seconds=0",
)
# A baseline sets no deadline by itself, so it competes with each of these. 0: no deadline.
_BASELINE_DEADLINES_SECONDS = (0, 30, 240)


@dataclass(frozen=True)
class Features:
    scheduling: Scheduling = Scheduling.NEITHER
    assignments: Sequence[str] = ()  # Of scenario keys, for the policy's runs only.

    def configure_policy(self, scenario: Scenario, reporting: Reporting) -> Scenario:
        """`Reporting.NOTHING` also needs a task that reports no loss."""
        assignments = [] if reporting is Reporting.VALIDATION else [_NO_VALIDATION]
        if self.scheduling is Scheduling.NEITHER:
            assignments += _NO_SCHEDULING
        return apply_assignments(scenario, [*assignments, *self.assignments])

    def list_baseline_variants(self) -> list[Sequence[str]]:
        """Return the assignments of each variant in which a baseline competes."""
        if self.scheduling is not Scheduling.BOTH:
            return [()]
        return [
            (
                "coordinator.scheduling.compact_transfers=true",
                f"coordinator.scheduling.deadline_seconds={seconds}",
            )
            for seconds in _BASELINE_DEADLINES_SECONDS
        ]


def configure_baseline(scenario: Scenario, variant: Sequence[str] = ()) -> Scenario:
    """Return `scenario` without validation, deadlines or compact transfers, except `variant`."""
    return apply_assignments(scenario, [_NO_VALIDATION, *_NO_SCHEDULING, *variant])
