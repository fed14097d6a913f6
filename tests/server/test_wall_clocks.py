import asyncio
import time
from functools import partial
from types import SimpleNamespace

import pytest

from fedpace.errors import UnavailableError
from fedpace.ledger.records import Member
from fedpace.ledger.settings import Settings
from fedpace.server.replica import wall_clocks
from fedpace.server.replica.clock import LedgerClock
from fedpace.server.replica.timekeeper import Timekeeper

YEAR_SECONDS = 365 * 86400


@pytest.mark.parametrize(
    ("peer_years", "record_years", "format_version", "expected_years"),
    [
        ([-1, -1], -2, 2, -1),  # This node's clock is ahead.
        ([-1, None], -2, 2, -1),
        ([1, 1], -2, 2, 1),  # It is behind.
        ([1, 0], -2, 2, 0),  # Another's is ahead.
        ([1, None], -2, 2, 0),
        ([-5, None], -1, 2, -1),  # Time never trails the last record.
        ([None, None], -2, 1, 0),  # The others run release 0.1.0.
    ],
)
async def test_one_wrong_clock_does_not_move_ledger_time_ahead(
    monkeypatch, tmp_path, peer_years, record_years, format_version, expected_years
):
    """Every time is in years from this node's clock. None: the voter does not answer."""

    async def send_call(client, member, *_):
        if (years := peer_years[int(member.name) - 1]) is None:
            raise UnavailableError("no answer")
        return time.time() + years * YEAR_SECONDS

    monkeypatch.setattr(wall_clocks, "send_call", send_call)
    record_seconds = time.time() + record_years * YEAR_SECONDS
    state = SimpleNamespace(
        members={name: Member(name, "localhost", 1, 2, 3, 4) for name in "012"},
        format_version=format_version,
        metadata=SimpleNamespace(get_latest_time=lambda: record_seconds, clock_lags=[]),
        settings=Settings(),
        updates=SimpleNamespace(next_number=1),
    )
    replica = SimpleNamespace(node_name="0", state=state, clock=LedgerClock())
    measure_wall_time = partial(wall_clocks.measure_wall_time, replica, object())
    await Timekeeper(replica, tmp_path / "clock.json", measure_wall_time).start_clock()
    assert round((replica.clock.get_time() - time.time()) / YEAR_SECONDS) == expected_years


async def test_distant_voter_is_awaited_but_a_silent_one_is_not(monkeypatch):
    async def send_call(client, member, call, request, timeout_seconds):
        if member.name == "2":
            await asyncio.Event().wait()
        if timeout_seconds < 2:  # Four round trips of 500 ms.
            raise UnavailableError("no answer")
        return time.time() - YEAR_SECONDS

    monkeypatch.setattr(wall_clocks, "send_call", send_call)
    members = {name: Member(name, "localhost", 1, 2, 3, 4) for name in "012"}
    replica = SimpleNamespace(
        node_name="0", state=SimpleNamespace(members=members, format_version=3)
    )
    wall_time = await asyncio.wait_for(wall_clocks.measure_wall_time(replica, object()), 30)
    assert round((wall_time - time.time()) / YEAR_SECONDS) == -1
