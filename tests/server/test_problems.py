from fedpace.monitoring.problems import find_ledger_problems
from tests.support.core import MemoryCoordinator


def get_codes(coordinator, now_seconds):
    return [problem.code for problem in find_ledger_problems(coordinator.state, now_seconds)]


def test_idle_fleet_is_not_a_stall():
    assert get_codes(MemoryCoordinator(), 1e6) == []


def test_stall_is_measured_from_the_arrival_that_made_a_version_due():
    coordinator = MemoryCoordinator()
    coordinator.upload_updates(("a", 0, 1.0))  # It arrives at 2 s.
    assert get_codes(coordinator, 61.5) == []
    assert get_codes(coordinator, 62.5) == ["publication_stalled"]
