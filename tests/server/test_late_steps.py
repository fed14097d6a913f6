"""An administrator's changes void the step in progress, but must not stop publication."""

from types import SimpleNamespace

import pytest

from fedpace.ledger.records import MemberRecord, PauseRecord, SettingsRecord
from fedpace.server.api import late_steps
from tests.support.core import MemoryCoordinator
from tests.support.protocol_vectors import REPOSITORY_DIRECTORY
from tests.support.raw_device import RawDevice, change_settings, create_payload, get_admin_json
from tests.support.waiting import wait_until


def test_version_is_published_between_changes_that_are_faster_than_its_step(
    start_cluster, monkeypatch
):
    monkeypatch.setenv("PYTHONPATH", str(REPOSITORY_DIRECTORY), prepend=":")
    settings = ["policy.name=tests.support.policies:SlowPolicy", "minimum_interval_seconds=0"]
    connection = start_cluster(settings=settings).connection
    RawDevice(connection).submit_update(create_payload())

    def change_and_get_version():
        change_settings(connection, "max_staleness=77")
        return get_admin_json(connection, "metadata")["version"]

    assert wait_until(change_and_get_version) == 1


_LONG_STEP = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a change waits for 8 s, and then voids the step"
)


@pytest.mark.parametrize(
    ("overdue_seconds", "step_seconds", "expected_seconds"),
    [
        *[(2.5, 5, 0), (4, 5, 5), (4, 1000, 8), (28, 1000, 2), (31, 1000, 0)],
        pytest.param(4, 10, 10, marks=_LONG_STEP),
    ],
)
async def test_change_waits_only_for_a_late_step_and_for_a_bounded_time(
    monkeypatch, overdue_seconds, step_seconds, expected_seconds
):
    coordinator = MemoryCoordinator()
    coordinator.upload_updates(("meter", 0, 1))
    start_seconds = 1e6 - coordinator.state.compute_overdue_seconds(1e6) + overdue_seconds
    clock = SimpleNamespace(seconds=0.0, get_time=lambda: start_seconds + clock.seconds)

    async def advance_clock(seconds):
        clock.seconds += seconds
        if clock.seconds >= step_seconds:
            coordinator.publish_version()

    monkeypatch.setattr(late_steps, "time", SimpleNamespace(monotonic=clock.get_time))
    monkeypatch.setattr(late_steps, "asyncio", SimpleNamespace(sleep=advance_clock))
    replica = SimpleNamespace(state=coordinator.state, clock=clock)
    assert await late_steps.wait_for_late_step(replica) == bool(expected_seconds)
    assert clock.seconds == pytest.approx(expected_seconds, abs=0.15)


def test_pause_and_repair_of_the_membership_never_wait():
    state = MemoryCoordinator().state
    assert late_steps.is_routine_change(state, SettingsRecord(0, state.settings))
    assert late_steps.is_routine_change(state, PauseRecord(0, False))
    assert not late_steps.is_routine_change(state, PauseRecord(0, True))
    assert not late_steps.is_routine_change(state, MemberRecord(0, "node2", None))
