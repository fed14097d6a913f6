"""A model of this size is summed in a child process, on which publication must not depend."""

from contextlib import closing

import msgspec
import numpy as np
import psutil
import pytest

from fedpace.aggregation.segments import SegmentTask
from fedpace.deployment.installation import create_zero_model
from fedpace.extents.checksum import compute_checksum
from fedpace.extents.local import LocalFiles
from fedpace.extents.names import FileName
from fedpace.ledger.records import Extent
from fedpace.log.etcd.process import has_terminated
from fedpace.model.encoding import Encoding
from fedpace.runtime.child_process import start_process
from fedpace.server.publication import sum_process
from tests.support.processes import list_children
from tests.support.traffic import FAST_SETTINGS, run_json, upload_and_resolve
from tests.support.waiting import wait_until

PARAMETER_COUNT = 10_000


def start_node(start_cluster):
    """Return a cluster that has published one version, and its node's child process."""
    cluster = start_cluster(parameter_count=PARAMETER_COUNT, settings=FAST_SETTINGS)
    assert upload_and_resolve(cluster.connection, "first").status == "applied"
    (child,) = list_children(cluster, "fedpace-sum")
    return cluster, child


@pytest.mark.parametrize("inject_fault", [psutil.Process.kill, psutil.Process.suspend])
def test_publication_continues_without_the_child(start_cluster, inject_fault):
    cluster, child = start_node(start_cluster)
    inject_fault(child)
    for device_id in ("second", "third"):
        assert upload_and_resolve(cluster.connection, device_id).status == "applied"
    assert run_json("verify", cluster.directory)["update_count"] == 3
    node = cluster.processes["node1"]
    node.terminate()
    assert node.wait() == 0
    wait_until(lambda: has_terminated(child))


def test_child_ends_with_a_killed_node(start_cluster):
    cluster, child = start_node(start_cluster)
    cluster.processes["node1"].kill()
    wait_until(lambda: has_terminated(child))


@pytest.mark.parametrize("process_count", [1, 2])
async def test_children_return_exact_totals_and_unreadable_segments(
    tmp_path, monkeypatch, process_count
):
    monkeypatch.setattr(sum_process, "_MINIMUM_UPDATES_PER_PROCESS", 1)
    monkeypatch.setattr(sum_process, "_BASE_TIMEOUT_SECONDS", 1e6)
    update = np.arange(PARAMETER_COUNT, dtype="<f4").tobytes()
    file_name = str(FileName("payload", "node1", 1, "0123abcd", 0))
    stored = Extent(file_name, 0, len(update), compute_checksum(update), ("node1",))
    LocalFiles(tmp_path).write_extents({stored: update})
    corrupt = msgspec.structs.replace(stored, checksum=1)
    tasks = [
        SegmentTask(sequence, extent, [0], [Encoding.FLOAT32], [1], [[3]])
        for sequence, extent in [(7, stored), (8, corrupt), (9, stored), (10, stored)]
    ]
    schema = create_zero_model(PARAMETER_COUNT)[0]
    with closing(sum_process.SumProcesses(tmp_path, schema, start_process, process_count)) as child:
        totals, unreadable_sequences = await child.sum_segments(tasks)
    assert totals.tolist() == [3 * 2 * 3 * index for index in range(PARAMETER_COUNT)]
    assert unreadable_sequences == [8]
