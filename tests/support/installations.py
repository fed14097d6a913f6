"""Creates and runs installations on free ports, and calls their command line and HTTP API."""

import json
import shutil
import subprocess
import sys
import urllib.error
import urllib.request
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from email.message import Message
from pathlib import Path
from typing import Any

from fedpace.deployment.connection import Connection
from fedpace.deployment.installation import create_zero_model, initialize_installation
from fedpace.deployment.launcher import LocalCluster
from fedpace.deployment.layout import Layout
from fedpace.deployment.overrides import override_settings
from fedpace.ledger.settings import Settings
from fedpace.model.schema import ModelSchema, Vector
from fedpace.server.config import TlsMode
from tests.support.ports import replace_base_port


def create_test_installation(
    directory: Path,
    *,
    node_count: int = 1,
    parameter_count: int = 64,
    model: tuple[ModelSchema, Vector] | None = None,
    settings: Settings | Sequence[str] = (),
    node_assignments: Sequence[str] = (),
    tls: TlsMode = "auto",
    failure_domains: Sequence[str] = (),
) -> Connection:
    """`settings` is a Settings, or `key=value` assignments to the defaults."""
    schema, weights = model or create_zero_model(parameter_count)
    if not isinstance(settings, Settings):
        settings = override_settings(Settings(), settings)
    layout = Layout(
        node_count=node_count,
        failure_domains=failure_domains,
        base_port=0,
        tls=tls,
        node_assignments=node_assignments,
    )
    return initialize_installation(
        directory, layout=layout, schema=schema, weights=weights, settings=settings
    )


def restart_node(cluster: LocalCluster, name: str) -> None:
    """Drain and start the node, and wait until it is ready."""
    cluster.stop_nodes([name])
    cluster.start_node(name)
    cluster.wait_until_ready()


def copy_admin_directory(cluster: LocalCluster, target: Path) -> Path:
    """Skip the temporary file through which a running node replaces `highest_version`."""
    return shutil.copytree(cluster.directory / "admin", target, ignore=shutil.ignore_patterns(".*"))


def run_fedpace(
    *arguments: object, expected_status: int | None = 0, input_text: str = ""
) -> subprocess.CompletedProcess[str]:
    """Run the command, and check `expected_status` unless None, and that there is no traceback."""
    command = [sys.executable, "-m", "fedpace", *replace_base_port(arguments)]
    result = subprocess.run(command, input=input_text, capture_output=True, text=True, timeout=500)
    assert expected_status in (None, result.returncode), result.stdout + result.stderr
    assert "Traceback" not in result.stderr, result.stderr
    return result


@dataclass(frozen=True)
class Response:
    status: int
    headers: Message
    body: bytes

    def decode_json(self) -> Any:
        return json.loads(self.body)


def send_request(
    connection: Connection,
    path: str,
    *,
    token: str | None,
    method: str = "GET",
    headers: Mapping[str, str] | None = None,
    body: bytes | None = None,
    node_name: str = "node1",
) -> Response:
    """Send one request without retries. A relative `path` is below /v1/models/{model_name}/."""
    if not path.startswith("/"):
        path = f"/v1/models/{connection.model_name}/{path}"
    authorization = {} if token is None else {"Authorization": f"Bearer {token}"}
    request = urllib.request.Request(
        connection.node_urls[node_name] + path,
        data=body,
        method=method,
        headers={**authorization, **(headers or {})},
    )
    try:
        response = connection.create_url_opener().open(request, timeout=60)
    except urllib.error.HTTPError as error:
        response = error
    with response:
        return Response(response.status, response.headers, response.read())
