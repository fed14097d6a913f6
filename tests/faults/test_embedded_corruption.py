"""An embedded node has one copy of everything. It must report corruption, never serve it."""

import asyncio
import hashlib
import io
import random
import time
from pathlib import Path

import msgspec
import pytest

from tests.faults.checks.evidence import Evidence
from tests.faults.collection import record_load
from tests.faults.history import History, Request, read_lines
from tests.faults.injection.operator import run_fedpace
from tests.faults.node_logs import find_log_errors
from tests.faults.recording.client import RecordingClient
from tests.faults.recording.devices import Workload
from tests.faults.scenario import Scenario, create_cluster
from tests.support.waiting import wait_until

# The default scenario's 256 parameters.
PAYLOAD_BYTES = 1024


@pytest.mark.parametrize("file_kind", ["payload", "model"])
def test_corrupt_file_is_reported_and_never_served(file_kind: str, tmp_path: Path) -> None:
    scenario = Scenario(faults=[], node_count=1, settings=("minimum_interval_seconds=0.1",))
    cluster = create_cluster(scenario, tmp_path, seed=1)
    [node], operator = cluster.nodes, cluster.operator
    try:
        node.start()
        with record_load(tmp_path, operator.directory, cluster.run, [Workload()], seed=1):
            wait_until(lambda: operator.get_any_status().get("version", 0) >= 5)
        node.stop()
        # The largest file holds payloads, or starts with version 1, which nothing else needs.
        paths = (node.data_directory / "files").glob(f"{file_kind}-*")
        path = max(paths, key=lambda path: path.stat().st_size)
        offset = find_applied_payload(path, tmp_path) if file_kind == "payload" else 0
        with cluster.record_fault("corrupt_file", node), path.open("r+b") as file:
            file.seek(offset + 100)
            file.write(b"corrupt!")
            cluster.record_damage(node, [path.name])
        node.start()

        def get_problem_codes() -> list[str]:
            return [problem["code"] for problem in operator.get_any_status().get("problems", [])]

        wait_until(lambda: "data_lost" in get_problem_codes(), timeout_seconds=120)
        with pytest.raises(RuntimeError, match=r"failed: .*error: "):
            run_fedpace("verify", operator.directory)
        downloads = asyncio.run(download_versions(operator.directory, range(6)))
    finally:
        cluster.stop_nodes()
    assert cluster.run.errors == []
    # Without the recorded fault, the harness finds the node's report in its log.
    assert len(find_log_errors([node.log_path], [])) == 1
    requests = read_lines(tmp_path / "requests-0.jsonl", Request)
    published = {
        item.response.version: item.response.digest for item in requests if item.kind == "check_in"
    }
    served = {item.version: item.response.digest for item in downloads if item.http_status == 200}
    assert len(served) == (5 if file_kind == "model" else 6)
    assert all(digest == published.get(version, digest) for version, digest in served.items())


def test_update_with_lost_payload_is_rejected_at_the_deadline(tmp_path: Path) -> None:
    settings = ("minimum_interval_seconds=3600", "payload_deadline_seconds=1")
    scenario = Scenario(faults=[], node_count=1, settings=settings, maximum_interval_seconds=3600)
    cluster = create_cluster(scenario, tmp_path, seed=1)
    [node], operator = cluster.nodes, cluster.operator
    workloads = [Workload(expects_versions=False)]
    try:
        node.start()
        with record_load(tmp_path, operator.directory, cluster.run, workloads, seed=1):
            wait_until(lambda: operator.get_any_status().get("pending_count", 0) >= 20)
            node.stop()
            for path in (node.data_directory / "files").glob("payload-*"):
                path.unlink()
            lost_time = time.monotonic()
            node.start()
            wait_until(operator.get_any_status)
            run_fedpace(
                "config",
                "set",
                operator.directory,
                "minimum_interval_seconds=0",
                "maximum_interval_seconds=1",
                "--yes",
            )
    finally:
        cluster.stop_nodes()
    assert cluster.run.errors == []
    evidence = Evidence(
        History(cluster.run, read_lines(tmp_path / "requests-0.jsonl", Request), [], [])
    )
    reasons = [
        evidence.final_receipts[request.identity].response.reason
        for request in evidence.acknowledgements.values()
        if request.end < lost_time
    ]
    assert set(reasons) == {"payload_unavailable"}


def find_applied_payload(path: Path, history_directory: Path) -> int:
    """Return the offset of a float32 payload. The file also holds some that no version needs."""
    digests = {
        request.response.digest
        for request in read_lines(history_directory / "requests-0.jsonl", Request)
        if request.kind == "final_receipt" and request.response.status == "applied"
    }
    data = path.read_bytes()
    return next(
        offset
        for offset in range(0, len(data), PAYLOAD_BYTES)
        if hashlib.sha256(data[offset : offset + PAYLOAD_BYTES]).hexdigest() in digests
    )


async def download_versions(installation: Path, versions: range) -> list[Request]:
    output = io.BytesIO()
    client = RecordingClient(installation, output, random.Random(1), timeout_seconds=60)
    await client.load_schema()
    for version in versions:
        await client.download_model("observer", version)
    client.close()
    return msgspec.json.Decoder(Request).decode_lines(output.getvalue())
