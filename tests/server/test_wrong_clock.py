"""Real nodes whose wall clock is changed."""

import os
import time

import pytest

from fedpace.deployment.launcher import LocalCluster
from fedpace.deployment.layout import Layout
from fedpace.deployment.restore import import_installation
from tests.support.installations import run_fedpace
from tests.support.raw_device import RawDevice, create_payload, get_admin_json
from tests.support.traffic import call_admin
from tests.support.waiting import wait_until

_CLOCK_AHEAD = """
import pathlib, time
get_time, path = time.time, pathlib.Path(__file__).with_name("lead_days")
time.time = lambda: get_time() + int(path.read_text()) * 86400
"""
_MEASURED_LEAD = """
read_clock = time.clock_gettime
time.clock_gettime = lambda clock_id: read_clock(clock_id) + int(path.read_text()) * 86400
"""
_SETTINGS = ["policy.name=fedbuff", "policy.options.buffer_size=1"]


def set_clock_lead(tmp_path, lead_days, *, is_measured=False):
    """Return the environment of a process whose clock follows this and later calls."""
    (tmp_path / "sitecustomize.py").write_text(_CLOCK_AHEAD + _MEASURED_LEAD * is_measured)
    (tmp_path / "new_lead").write_text(str(lead_days))
    (tmp_path / "new_lead").replace(tmp_path / "lead_days")
    paths = filter(None, [str(tmp_path), os.environ.get("PYTHONPATH")])
    return {"PYTHONPATH": os.pathsep.join(paths)}


def start_with_clock_ahead(cluster, tmp_path, lead_days=40, *, is_measured=False):
    """With `is_measured`, the kernel's clock has advanced too, as after real downtime."""
    # Only once: a starting node could import sitecustomize.py while it is being rewritten.
    environment = set_clock_lead(tmp_path, lead_days, is_measured=is_measured)
    for name in cluster.connection.node_urls:
        cluster.start_node(name, environment)
    cluster.wait_until_ready()


def get_lead_days(cluster):
    """Return the leads of ledger time and of the logged wall time."""
    metadata = call_admin(cluster.connection, lambda client: client.get_metadata())
    times = metadata.time_seconds, metadata.time_seconds + metadata.clock.offset_seconds
    return [round((item - time.time()) / 86400) for item in times]


@pytest.mark.parametrize("node_count", [1, 3])
def test_wall_time_follows_the_clock_both_ways_and_ledger_time_does_not(
    start_cluster, tmp_path, node_count
):
    def list_reported_days():
        reports = [get_admin_json(cluster.connection, name) for name in ("versions", "events")]
        return [round((items[0]["time_seconds"] - time.time()) / 86400) for items in reports]

    cluster = start_cluster(node_count=node_count, settings=_SETTINGS)
    RawDevice(cluster.connection).publish_update(create_payload())
    cluster.stop_nodes()
    start_with_clock_ahead(cluster, tmp_path)
    RawDevice(cluster.connection).publish_update(create_payload())
    run_fedpace("pause", cluster.directory, "--yes")
    assert (get_lead_days(cluster), list_reported_days()) == ([0, 40], [40, 40])
    status = call_admin(cluster.connection, lambda client: client.get_status())
    assert "clock_mismatch" in [problem.code for problem in status.problems]
    set_clock_lead(tmp_path, 0)
    wait_until(lambda: get_lead_days(cluster) == [0, 0])
    assert list_reported_days() == [0, 0]
    run_fedpace("verify", cluster.directory)


def test_import_with_the_clock_ahead_moves_no_ledger_time(start_cluster, tmp_path, monkeypatch):
    source = start_cluster(settings=_SETTINGS)
    RawDevice(source.connection).publish_update(create_payload())
    run_fedpace("export", source.directory, tmp_path / "export")
    with monkeypatch.context() as patch:
        patch.setattr(time, "time", lambda get_time=time.time: get_time() + 40 * 86400)
        import_installation(
            tmp_path / "export",
            tmp_path / "new",
            layout=Layout(base_port=0),
            next_version=9,
            keep_version=False,
            credentials_from=None,
        )
    with LocalCluster(tmp_path / "new") as new:
        assert get_lead_days(new) == [0, 0]
