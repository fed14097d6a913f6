"""With erasure on, a node does not fence weights whose record it has yet to commit."""

import pytest

from tests.faults.injection.operator import prepend_python_path
from tests.support.raw_device import RawDevice, create_payload
from tests.support.traffic import FAST_SETTINGS, call_admin

# As with a large model: each extent fills its file, and its write outlasts the check for a fence
# and a standby's timeout.
_SITE_MODULE = """
import asyncio
from fedpace.extents.writer import ExtentWriter
from fedpace.server.publication import leadership

async def append_slowly(writer, kind, *arguments, append=ExtentWriter.append, **options):
    extent = await append(writer, kind, *arguments, **options)
    await asyncio.sleep(2.5 * (kind in ("model", "rollback")))
    return extent

ExtentWriter.append, leadership._STALL_SECONDS = append_slowly, 0.5
"""
_OPTIONS = {
    "settings": [*FAST_SETTINGS, "retention.erase_after_days=29"],
    "node_assignments": ["storage.max_file_bytes=4096"],
}


@pytest.fixture(autouse=True)
def delay_writes_of_weights(monkeypatch, tmp_path):
    (directory := tmp_path / "site").mkdir()
    (directory / "sitecustomize.py").write_text(_SITE_MODULE)
    monkeypatch.setenv("PYTHONPATH", prepend_python_path(directory))
    monkeypatch.setenv("FEDPACE_WORKER_COUNT", "1")


def test_rollback_and_pin_take_effect_although_their_weights_fill_a_file(start_cluster):
    connection = start_cluster(**_OPTIONS).connection
    assert call_admin(connection, lambda client: client.roll_back(0, is_pinned=False)) == 1
    call_admin(connection, lambda client: client.pin_model(1))
    assert call_admin(connection, lambda client: client.get_metadata()).pin is not None


def test_publisher_that_was_taken_over_still_commits_its_step(start_cluster):
    device = RawDevice(start_cluster(node_count=3, **_OPTIONS).connection)
    base = device.submit_update(create_payload())
    assert device.wait_for_outcome(base)["status"] == "applied"
