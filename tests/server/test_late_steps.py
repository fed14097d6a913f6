"""An administrator's changes void the step in progress, but must not stop publication."""

from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from fedpace.client.admin import _MAX_CONTROL_ATTEMPTS
from fedpace.ledger.records import MemberRecord, PauseRecord, SettingsRecord
from fedpace.server.api import admin, late_steps
from fedpace.server.api.command_outcomes import Command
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


_VOIDED_STEP = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the step looks hung, so the change passes"
)


def create_late_replica(monkeypatch, overdue_seconds, step_seconds):
    """Return a replica on a virtual clock, whose version appears after `step_seconds`."""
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
    return SimpleNamespace(state=coordinator.state, clock=clock, last_step_seconds=0.0)


@pytest.mark.parametrize(
    ("overdue_seconds", "step_seconds", "expected_seconds"),
    [(2.5, 5, 0), (4, 5, 5), (4, 1000, 8), (28, 1000, 2), (31, 1000, 0)],
)
async def test_change_waits_only_for_a_late_step_and_for_a_bounded_time(
    monkeypatch, overdue_seconds, step_seconds, expected_seconds
):
    replica = create_late_replica(monkeypatch, overdue_seconds, step_seconds)
    assert await late_steps.wait_for_late_step(replica) == bool(expected_seconds)
    assert replica.clock.seconds == pytest.approx(expected_seconds, abs=0.15)


@pytest.mark.parametrize(
    ("overdue_seconds", "step_seconds", "can_publish", "expected_seconds"),
    [
        pytest.param(4, 10, True, 10, id="long_step"),
        pytest.param(4, 25, True, 25, id="very_long_step"),
        pytest.param(4, 40, True, 40, id="step_beyond_the_period", marks=_VOIDED_STEP),
        pytest.param(100, 2, True, 2, id="after_an_outage"),
        pytest.param(4, 1000, True, 26, id="hung_step"),
        pytest.param(4, 1000, False, 0, id="failing_step"),
    ],
)
async def test_repeated_change_takes_effect_after_the_step(
    monkeypatch, overdue_seconds, step_seconds, can_publish, expected_seconds
):
    replica = create_late_replica(monkeypatch, overdue_seconds, step_seconds)
    replica.confirm_applied_records = AsyncMock()
    leadership = SimpleNamespace(is_publisher=lambda: True, can_publish=lambda: can_publish)
    services = SimpleNamespace(replica=replica, leadership=leadership)
    command = Command("admin", replica.state.control_epoch, lambda _: True)
    monkeypatch.setattr(admin, "authorize_administrator", AsyncMock())
    commit_record = AsyncMock(return_value=True)
    for _ in range(_MAX_CONTROL_ATTEMPTS // 2):
        if await admin.run_command(services, None, command, commit_record, is_routine=True):
            break
    commit_record.assert_awaited_once()
    assert replica.clock.seconds == pytest.approx(expected_seconds, abs=0.25)


@pytest.mark.parametrize(("seconds", "is_late"), [(-1, False), (2, False), (4, True)])
def test_changes_that_waited_together_pass_after_the_version(monkeypatch, seconds, is_late):
    """The last step ended `seconds` ago, and the next version has been due since its start."""
    replica = create_late_replica(monkeypatch, 12, 1000)
    age_seconds = replica.clock.get_time() - replica.state.get_current_entry().time_seconds
    replica.last_step_seconds = age_seconds - seconds
    assert late_steps.is_step_late(replica) == is_late


def test_pause_and_repair_of_the_membership_never_wait():
    state = MemoryCoordinator().state
    assert late_steps.is_routine_change(state, SettingsRecord(0, state.settings))
    assert late_steps.is_routine_change(state, PauseRecord(0, False))
    assert not late_steps.is_routine_change(state, PauseRecord(0, True))
    assert not late_steps.is_routine_change(state, MemberRecord(0, "node2", None))
