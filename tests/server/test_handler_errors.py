"""A handler's corruption is logged, and its invariant violation stops the node."""

import os
import subprocess
import sys

import pytest
from structlog.testing import capture_logs

from fedpace.errors import CorruptionError
from fedpace.server.activity import Activity
from fedpace.server.http.routing import Route, Router
from fedpace.transport.http.messages import Request
from tests.support.installations import create_test_installation
from tests.support.raw_device import RawDevice, create_payload
from tests.support.waiting import wait_until

DEFECTIVE_NODE = """
import pkgutil, sys
from fedpace.cli.main import main
from fedpace.errors import InvariantError

def raise_error(*_):
    raise InvariantError("the injected defect")

setattr(pkgutil.resolve_name(sys.argv[1]), sys.argv[2], raise_error)
sys.argv = ["fedpace", "serve", sys.argv[3]]
main()
"""


async def test_corruption_is_logged_once_and_refused():
    async def read_corrupt_data(_):
        raise CorruptionError("the receipts fail their checksum")

    router = Router(Activity())
    router.open_routes([Route("receipt", "/", {"GET": read_corrupt_data})], lambda: False)
    with capture_logs() as logs:
        for _ in range(10):
            assert (await router.handle_request(Request("GET", "/", "", {}, None))).status == 503
    assert 1 <= len(logs) <= 2  # The interval may end in between.
    assert (logs[0]["log_level"], logs[0]["cause"]) == ("error", "the receipts fail their checksum")


@pytest.mark.parametrize(
    ("worker_count", "module", "function"),
    [
        (0, "uploads", "parse_upload_request"),
        (1, "uploads", "parse_upload_request"),
        (1, "segment_writer", "validate_payload"),
        (1, "admission", "_check_admission"),
    ],
)
def test_invariant_violation_stops_the_node(tmp_path, worker_count, module, function):
    connection = create_test_installation(tmp_path)
    arguments = [f"fedpace.server.ingest.{module}", function, tmp_path / "node1"]
    with subprocess.Popen(
        [sys.executable, "-c", DEFECTIVE_NODE, *arguments],
        stderr=subprocess.PIPE,
        env=os.environ | {"FEDPACE_WORKER_COUNT": str(worker_count)},
    ) as node:
        try:
            wait_until(lambda: connection.is_node_ready("node1"))
            device = RawDevice(connection)
            with device.start_upload(device.check_in(), create_payload()) as stream:
                stream.sendall(create_payload())
                log = node.communicate(timeout=60)[1]
        finally:
            node.kill()
    assert node.returncode == 1
    assert b"InvariantError: the injected defect" in log
