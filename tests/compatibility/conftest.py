"""The earlier releases, taken from the repository's history."""

import contextlib
import io
import subprocess
import sys
import tarfile
from pathlib import Path

import pytest

from fedpace.deployment.launcher import LocalCluster
from fedpace.deployment.ports import find_free_ports

RELEASE_COMMITS = {1: "101c4f5", 2: "c518c5e", 3: "9d7aaed", 4: "082182f4"}  # By format version.
CREATE_INSTALLATION = """
import pathlib, sys, numpy
from tests.compatibility.create_fixture import SCHEMA
from tests.support.installations import create_test_installation
import fedpace.deployment.layout
ports = map(int, sys.argv[4:])  # The caller reserved them, since this process exits.
fedpace.deployment.layout.find_free_ports = lambda count: [next(ports) for _ in range(count)]
SCHEMA = type(SCHEMA)(SCHEMA.tensors[: int(sys.argv[3])])
create_test_installation(
    pathlib.Path(sys.argv[1]),
    node_count=int(sys.argv[2]),
    model=(SCHEMA, numpy.full(SCHEMA.size, 0.5, numpy.float32)),
    settings=["minimum_interval_seconds=0.1", "maximum_interval_seconds=0.2", "seal_bytes=8192"],
)
"""


class OldRelease:
    def __init__(self, directory, format_version):
        self.directory, self.format_version = directory, format_version
        self.environment = {"PYTHONPATH": str(directory / "src")}
        page_name = "clients.md" if format_version <= 3 else "guides/python-client.md"
        self.client_page_path = directory / "docs" / page_name

    def run_python(self, *arguments):
        command = [sys.executable, *map(str, arguments)]
        result = subprocess.run(
            command, cwd=self.directory, env=self.environment, capture_output=True, text=True
        )
        assert result.returncode == 0, result.stdout + result.stderr
        return result.stdout

    def run_fedpace(self, *arguments):
        return self.run_python("-m", "fedpace", *arguments)

    @contextlib.contextmanager
    def start_cluster(self, directory, node_count, tensor_count=4):
        self.run_python(
            "-c",
            CREATE_INSTALLATION,
            directory,
            node_count,
            tensor_count,
            *find_free_ports(4 * node_count),
        )
        cluster = LocalCluster(directory)
        try:
            for name in cluster.connection.node_urls:
                cluster.start_node(name, self.environment)
            cluster.wait_until_ready()
            yield cluster
        finally:
            cluster.stop_nodes(timeout_seconds=0)


@pytest.fixture(scope="module", params=RELEASE_COMMITS, ids="format_{}".format)
def old_release(request, tmp_path_factory):
    commit = RELEASE_COMMITS[request.param]
    result = subprocess.run(
        ["git", "archive", commit, "src", "tests", "docs", "clients"],
        cwd=Path(__file__).parents[2],
        capture_output=True,
    )
    if result.returncode:
        pytest.skip(f"the release at commit={commit} is not in this checkout's history")
    directory = tmp_path_factory.mktemp("release")
    with tarfile.open(fileobj=io.BytesIO(result.stdout)) as archive:
        archive.extractall(directory, filter="data")
    return OldRelease(directory, request.param)
