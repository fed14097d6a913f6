"""The nodes in their namespaces, their faults, and a probe of each from its own host."""

import contextlib
import dataclasses
import http.client
import os
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil

from benchmarks import installation
from benchmarks.links.network import CappedNetwork
from benchmarks.load.results import LoadResult
from fedpace.deployment.launcher import LocalCluster

_PROBE_INTERVAL_SECONDS = 0.25
_PAUSE_SECONDS = 8.0


class CappedCluster(LocalCluster):
    """With `spans_path`, the nodes append the timers of `benchmarks.timing.spans` to that file."""

    def __init__(self, directory: Path, network: CappedNetwork, spans_path: Path | None) -> None:
        super().__init__(directory)
        self._network, self._names = network, list(self.connection.node_urls)
        self._module = ["benchmarks.timing.spans", str(spans_path)] if spans_path else ["fedpace"]
        self.version_times: dict[int, float] = {}  # When a probe first saw each.
        self.probe_results = LoadResult()

    def start_nodes(self) -> None:
        (self.directory / "logs").mkdir()
        for name in self._names:
            self.start_node(name)

    def start_node(self, name: str, environment: Mapping[str, str] | None = None) -> None:
        command = [*self._network.get_prefix(self._names.index(name)), sys.executable, "-m"]
        with self.get_log_path(name).open("ab") as log_file:
            self.processes[name] = subprocess.Popen(
                [*command, *self._module, "serve", self.directory / name],
                stdout=log_file,
                stderr=log_file,
                env={**os.environ, **(environment or {})},
                start_new_session=True,
            )

    def inject_fault(self, fault: str, name: str) -> None:
        if fault == "pause":
            root = psutil.Process(self.processes[name].pid)
            processes = [root, *root.children(recursive=True)]
            for process in processes:
                process.send_signal(signal.SIGSTOP)
            time.sleep(_PAUSE_SECONDS)
            for process in processes:
                process.send_signal(signal.SIGCONT)
        elif fault != "none":
            self.kill_node(name)
        if fault == "rebuild":
            shutil.rmtree(self.directory / name / "data")
            self.start_node(name)

    @contextlib.contextmanager
    def probe_nodes(self, start_time: float) -> Iterator[None]:
        """Check in on each node's own host, so that only the read barrier crosses a capped link."""
        stop_event = threading.Event()
        with ThreadPoolExecutor(len(self._names)) as executor:
            futures = [
                executor.submit(self._probe_node, name, start_time, stop_event)
                for name in self._names
            ]
            try:
                yield
            finally:
                stop_event.set()
        for future in futures:
            future.result()

    def _probe_node(self, name: str, start_time: float, stop_event: threading.Event) -> None:
        urls = {name: self.connection.node_urls[name]}
        connection = dataclasses.replace(self.connection, node_urls=urls)
        with self._network.enter_namespace(self._names.index(name)):
            while not stop_event.wait(_PROBE_INTERVAL_SECONDS):
                request_time, outcome = time.time(), "probe_failure"
                with contextlib.suppress(ConnectionError, http.client.HTTPException):
                    version, outcome = installation.fetch_check_in(connection).version, "probe"
                    self.version_times.setdefault(version, time.time())
                now = time.time()
                self.probe_results.add_latency(outcome, now - start_time, now - request_time)
