"""Runs the nodes of an installation as child processes on this machine."""

import contextlib
import os
import signal
import subprocess
import sys
import time
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import Self

import psutil

from fedpace.deployment.connection import Connection, load_connection
from fedpace.deployment.node_files import list_node_directories, load_node_config
from fedpace.errors import InputError, UnavailableError
from fedpace.log.etcd.process import find_etcd, has_terminated
from fedpace.transport.http.server import check_port_is_free

_POLL_INTERVAL_SECONDS = 0.1
_LOG_TAIL_LINE_COUNT = 8


class LocalCluster:
    """Entering starts every node and waits until all are ready; leaving stops them.

    Each node logs to `logs/NAME.log`. It also stops if this process dies without leaving.
    """

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.connection: Connection = load_connection(directory)
        self.processes: dict[str, subprocess.Popen[bytes]] = {}

    def __enter__(self) -> Self:
        try:
            self.start_nodes()
            self.wait_until_ready()
        except BaseException:
            self.stop_nodes()
            raise
        return self

    def __exit__(self, *exception: object) -> None:
        self.stop_nodes()

    def get_log_path(self, name: str) -> Path:
        return self.directory / "logs" / f"{name}.log"

    def start_nodes(self) -> None:
        directories = [
            directory
            for directory in list_node_directories(self.directory)
            if directory.root.name in self.connection.node_urls
        ]
        if not directories:
            raise InputError(f"{self.directory} holds no node directory")
        for config in map(load_node_config, directories):
            # Another installation on these ports would pass for this one in `wait_until_ready`.
            check_port_is_free(config.get_bind_host(), config.get_own_member().port)
            if config.get_voters():
                find_etcd()
        for directory in directories:
            self.start_node(directory.root.name)

    def start_node(self, name: str, environment: Mapping[str, str] | None = None) -> None:
        """Start the node, with `environment` added to this process's, and return at once."""
        if name in self.processes and self.processes[name].poll() is None:
            raise InputError(f"node {name!r} is already running")
        self.kill_node(name)
        self.connection = load_connection(self.directory)  # The node may be a new member.
        log_path = self.get_log_path(name)
        log_path.parent.mkdir(exist_ok=True)
        arguments = ["serve", str(self.directory / name), "--stop-with-parent"]
        with log_path.open("ab") as log_file:
            self.processes[name] = subprocess.Popen(
                [sys.executable, "-m", "fedpace", *arguments],
                stdin=subprocess.PIPE,
                stdout=log_file,
                stderr=log_file,
                env={**os.environ, **(environment or {})},
                start_new_session=True,  # Ctrl-C reaches only the launcher.
            )

    def kill_node(self, name: str, timeout_seconds: float = 120.0) -> None:
        """Send SIGKILL to the node and its etcd member, and wait until both have exited."""
        if (process := self.processes.pop(name, None)) is None:
            return
        children: list[psutil.Process] = []
        if process.poll() is None:
            with contextlib.suppress(psutil.NoSuchProcess):
                children = psutil.Process(process.pid).children(recursive=True)
            os.killpg(process.pid, signal.SIGKILL)
        for child in children:
            with contextlib.suppress(psutil.NoSuchProcess):
                child.kill()
        deadline = time.monotonic() + timeout_seconds
        while process.poll() is None or not all(map(has_terminated, children)):
            if time.monotonic() > deadline:
                raise self._create_error(name, f"has processes {timeout_seconds:g} s after SIGKILL")
            time.sleep(0.01)
        process.communicate()

    def stop_nodes(self, names: Iterable[str] | None = None, timeout_seconds: float = 30.0) -> None:
        """Let the nodes (default: all) drain after SIGTERM, and kill them at the timeout."""
        processes = {name: self.processes[name] for name in names or self.processes}
        deadline = time.monotonic() + timeout_seconds
        try:
            for process in processes.values():
                process.terminate()
            for process in processes.values():
                with contextlib.suppress(subprocess.TimeoutExpired):
                    process.wait(max(deadline - time.monotonic(), 0))
        finally:
            for name in processes:
                self.kill_node(name)

    def wait_until_ready(self, timeout_seconds: float = 120.0) -> None:
        """Wait until every started node is ready; raise UnavailableError if one has exited."""
        deadline = time.monotonic() + timeout_seconds
        for name in self.processes:
            while True:
                is_ready = self.connection.is_node_ready(name)
                self.check_processes()
                if is_ready:
                    break
                if time.monotonic() > deadline:
                    raise self._create_error(name, f"is not ready after {timeout_seconds:g} s")
                time.sleep(_POLL_INTERVAL_SECONDS)

    def check_processes(self) -> None:
        for name, process in self.processes.items():
            if process.poll() is not None:
                raise self._create_error(name, f"exited with status {process.returncode}")

    def remove_exited_nodes(self) -> dict[str, int]:
        """Forget the nodes that have exited, and return their exit statuses."""
        statuses = {
            name: status
            for name, process in self.processes.items()
            if (status := process.poll()) is not None
        }
        for name in statuses:
            self.kill_node(name)
        return statuses

    def _create_error(self, name: str, problem: str) -> UnavailableError:
        log_path = self.get_log_path(name)
        lines = log_path.read_text(errors="replace").splitlines()[-_LOG_TAIL_LINE_COUNT:]
        return UnavailableError("\n  ".join([f"{name} {problem}. The end of {log_path}:", *lines]))
