"""Creates, inspects and verifies the installation under test, through its CLI and HTTP API."""

import contextlib
import json
import os
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Any

import msgspec

from benchmarks.load.results import CheckFailedError
from benchmarks.resources import Sampler, pin_to_cpus
from fedpace.deployment.connection import Connection, load_connection
from fedpace.deployment.launcher import LocalCluster
from fedpace.protocol.messages import FEATURES_HEADER, CheckIn

_HTTP_TIMEOUT_SECONDS = 10.0


def run_command(*arguments: str | Path) -> str:
    """Run `fedpace` with `arguments`, and return its standard output."""
    command = [sys.executable, "-m", "fedpace", *map(str, arguments)]
    process = subprocess.run(command, capture_output=True, text=True)
    if process.returncode != 0:
        raise CheckFailedError(f"{command[2:]} failed: {process.stdout[-500:]}{process.stderr}")
    return process.stdout


def format_init_arguments(
    node_count: int, parameter_count: int, uses_tls: bool, options: Sequence[str] = ()
) -> list[str]:
    tls_option = f"--tls={'on' if uses_tls else 'proxy'}"
    return [f"--nodes={node_count}", f"--parameter-count={parameter_count}", *options, tls_option]


def initialize_installation(directory: Path, options: Sequence[str]) -> None:
    """Run `fedpace init` for the default policy, no update budget and a version every 1 to 2 s.

    `options` are further arguments, and take precedence.
    """
    settings = ["minimum_interval_seconds=1", "maximum_interval_seconds=2"]
    settings.append("policy.options.update_budget=false")
    source_directory = Path(os.environ.get("PYTHONPATH", ""))
    if not (source_directory / "fedpace" / "storage").is_dir():  # Release 0.1.0 has no job rate.
        settings.append("scheduling.job_rate_per_second=0")
    run_command("init", directory, *(f"--set={setting}" for setting in settings), *options)


@contextlib.contextmanager
def run_local_cluster(
    parent_directory: Path | None,
    cpus: tuple[int, ...],
    options: Sequence[str],
    prepare_installation: Callable[[Path], None] = lambda _: None,
) -> Iterator[LocalCluster]:
    """Run a new installation on `cpus`, in a temporary directory under `parent_directory`."""
    with (
        tempfile.TemporaryDirectory(prefix="fedpace-", dir=parent_directory) as directory,
        contextlib.ExitStack() as stack,
    ):
        initialize_installation(Path(directory), ["--base-port=0", *options])
        prepare_installation(Path(directory))
        with pin_to_cpus(cpus):
            cluster = stack.enter_context(LocalCluster(Path(directory)))
        try:
            yield cluster
        except Exception:
            for name in cluster.connection.node_urls:
                print(cluster.get_log_path(name).read_text()[-2000:], file=sys.stderr)
            raise


def get_process_ids(cluster: LocalCluster) -> list[int]:
    return [process.pid for process in list(cluster.processes.values())]


def fetch_json(connection: Connection, path: str) -> Any:
    """Return the first node's answer to a GET of `path`, which follows the model's prefix."""
    opener = connection.create_url_opener()
    headers, errors = {"Authorization": f"Bearer {connection.admin_token}"}, []
    headers[FEATURES_HEADER] = "compact"
    for url in connection.urls:
        request = urllib.request.Request(
            f"{url}/v1/models/{connection.model_name}/{path}", None, headers
        )
        try:
            with opener.open(request, timeout=_HTTP_TIMEOUT_SECONDS) as response:
                return json.load(response)
        except OSError as error:
            errors.append(error)
    raise ConnectionError(f"no node answered {path}: {errors}")


def fetch_check_in(connection: Connection) -> CheckIn:
    return msgspec.convert(fetch_json(connection, "check-in/benchmark"), CheckIn)


def create_backlog_sampler(connection: Connection) -> Sampler:
    """Return a sampler of the number of acknowledged updates that wait for publication."""

    def fetch_pending_count() -> float:
        try:
            return float(fetch_json(connection, "admin/status")["pending_count"])
        except ConnectionError:
            return 0.0  # During a failover. The backlog that it causes shows in the next sample.

    return Sampler(fetch_pending_count, interval_seconds=0.5)


def count_accepted_updates(connection: Connection) -> int:
    status = fetch_json(connection, "admin/status")
    return int(sum(status["outcome_counts"].values()) + status["pending_count"])


def check_outcome_counts(connection: Connection, acknowledged_count: int) -> None:
    """Check that the ledger holds exactly as many updates as devices saw acknowledged."""
    if (accepted_count := count_accepted_updates(connection)) != acknowledged_count:
        raise CheckFailedError(f"{acknowledged_count=}, but the ledger has {accepted_count=}")


def verify_last_versions(directory: Path, version_count: int) -> dict[str, float]:
    version = fetch_json(load_connection(directory), "admin/status")["version"]
    return verify_history(directory, max(0, version - version_count))


def verify_history(directory: Path, from_version: int = 0) -> dict[str, float]:
    """Replay the versions that are not pruned, from the last snapshot before `from_version`."""
    start_seconds = time.monotonic()
    output = run_command("verify", directory, "--json", f"--from-version={from_version}")
    report = json.loads(output.splitlines()[-1])
    elapsed_seconds = time.monotonic() - start_seconds
    return {
        "version_count": report["version_count"],
        "verified_version_count": report["verified_version_count"],
        "verified_updates_per_second": round(report["update_count"] / elapsed_seconds),
    }
