"""The simulator's byte counts against the IP packets of real TLS connections.

Run as a module in a new network namespace, this file prints the measured bytes as JSON.
"""

import json
import os
import socket
import struct
import subprocess
import sys
from contextlib import contextmanager, suppress
from pathlib import Path

import numpy as np
import pytest

from fedpace.deployment.launcher import LocalCluster
from fedpace.simulation.virtual.traffic import RequestKind, TrafficMeter
from tests.faults.injection.isolation import UNSHARE_COMMAND, is_isolation_available, run_command
from tests.support.installations import create_test_installation
from tests.support.protocol_vectors import REPOSITORY_DIRECTORY
from tests.support.traffic import open_device

PARAMETER_COUNT, FEATURES = 49_664, ("compact", "deadline", "validation")
ETH_P_IP, SO_RCVBUFFORCE = 0x0800, 33


@contextmanager
def count_packets(port, totals):
    """Add the bytes of the IP packets to and from `port` to `totals`, as sent and received."""
    with socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(ETH_P_IP)) as capture:
        capture.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 1 << 25)
        yield
        capture.setblocking(False)
        with suppress(BlockingIOError):
            while packet := capture.recv(1 << 16):
                assert len(packet) <= 1500
                source, destination = struct.unpack_from(">HH", packet, 4 * (packet[0] & 15))
                totals[0] += len(packet) * (destination == port)
                totals[1] += len(packet) * (source == port)


def measure_requests(directory):
    """Each request has its own client, and thus a full handshake."""
    run_command("ip", "link", "set", "lo", "mtu", 1500, "gso_max_segs", 1)
    create_test_installation(directory, parameter_count=PARAMETER_COUNT, tls="on")
    with LocalCluster(directory) as cluster:
        connection, totals = cluster.connection, {}

        def send_request(kind, call):
            port = int(connection.urls[0].rpartition(":")[2])
            with (
                count_packets(port, totals.setdefault(kind.name, [0, 0])),
                open_device(connection, "meter-0000001") as device,
            ):
                return call(device)

        reply = send_request(RequestKind.CHECK_IN, lambda device: device.check_in(FEATURES))
        send_request(RequestKind.INFERENCE, lambda device: device.download_inference_model(reply))
        payload = np.full(PARAMETER_COUNT, 0.01, "<f2").tobytes()
        options = {"sample_count": 64, "training_loss": 0.1, "encoding": "float16"}
        send_request(
            RequestKind.UPLOAD, lambda device: device.upload_payload(reply, payload, **options)
        )
    return totals


def test_simulated_bytes_match_real_packets(tmp_path):
    if not is_isolation_available():
        pytest.skip("needs root and a network namespace")
    module = "tests.simulation.test_wire_bytes"
    output = subprocess.check_output(
        [*UNSHARE_COMMAND, sys.executable, "-m", module, tmp_path / "installation"],
        cwd=REPOSITORY_DIRECTORY,
        env=os.environ | {"FEDPACE_WORKER_COUNT": "0"},
        timeout=300,
    )
    measured = json.loads(output.splitlines()[-1])
    for kind, body_bytes, tolerance in [
        (RequestKind.CHECK_IN, 0, 0.1),
        (RequestKind.INFERENCE, 4 * PARAMETER_COUNT, 0.05),
        (RequestKind.UPLOAD, 2 * PARAMETER_COUNT, 0.05),
    ]:
        meter = TrafficMeter(1)
        meter.add_request(0, kind, body_bytes)
        simulated_bytes = meter.summarize_traffic().total_bytes
        assert simulated_bytes == pytest.approx(sum(measured[kind.name]), rel=tolerance), measured


if __name__ == "__main__":
    print(json.dumps(measure_requests(Path(sys.argv[1]))))
