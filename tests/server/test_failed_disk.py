"""A node that answers heartbeats, but whose disk takes no write, is absent."""

import errno
import os
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from fedpace.ledger.absences import apply_absence
from fedpace.ledger.records import encode_value
from fedpace.ledger.settings import Settings
from fedpace.runtime import delay_probe
from fedpace.server.redundancy.absence_tracker import AbsenceTracker
from fedpace.server.replica.heartbeats import Heartbeat, HeartbeatMonitor
from tests.support.waiting import wait_until


@pytest.mark.parametrize("error_number", [errno.EIO, errno.EROFS, errno.ENOSPC])
def test_probe_reports_a_failing_disk_but_not_a_full_one(tmp_path, monkeypatch, error_number):
    samples, failures = [], [OSError(error_number, os.strerror(error_number))]

    def synchronize(_descriptor):
        if failures:
            raise failures.pop()

    monkeypatch.setattr(delay_probe, "os", SimpleNamespace(pwrite=os.pwrite, fsync=synchronize))
    monkeypatch.setattr(delay_probe, "_NORMAL_INTERVAL_RANGE", (0.01, 0.01))
    probe = delay_probe.DelayProbe(tmp_path, lambda: samples.append(probe.can_write()))
    with probe.run_thread():
        wait_until(lambda: len(samples) >= 2)
    assert samples[:2] == [error_number == errno.ENOSPC, True]


async def test_copies_are_rebuilt_until_the_disk_works_again():
    metadata = SimpleNamespace(
        members=dict.fromkeys("abcd"),
        incarnations={},
        absences={},
        settings=Settings(),
        format_version=4,
    )
    replica = SimpleNamespace(
        node_name="a",
        state=SimpleNamespace(metadata=metadata, publisher="a"),
        commit_record=AsyncMock(side_effect=lambda record: apply_absence(metadata, record)),
    )
    monitor = HeartbeatMonitor(replica, None)
    tracker = AbsenceTracker(replica, monitor)
    for can_write, expected in ((False, {"d": "unreachable"}), (True, {})):
        data = encode_value(Heartbeat(can_publish=False, can_write=can_write))
        client = SimpleNamespace(call=AsyncMock(return_value=data))
        await monitor._probe_member(client, SimpleNamespace(name="d"))
        for _ in range(2):
            await tracker._track_nodes(metadata.settings.repair.rebuild_after_seconds)
            assert metadata.absences == expected
