"""One node's processes: the server, its etcd member, its workers, the sums and the hook."""

import contextlib
import http.client
import os
import shutil
import signal
import ssl
import struct
import subprocess
import sys
import time
from pathlib import Path
from typing import Literal

import psutil

from fedpace.deployment.node_files import load_node_config
from fedpace.errors import UnavailableError
from fedpace.log.etcd.directory import MemberDirectory
from fedpace.log.etcd.gateway import decode_response
from fedpace.log.etcd.membership import MemberStatus
from fedpace.log.etcd.process import has_terminated
from fedpace.log.etcd.wal import read_wal_state
from fedpace.server.directory import NodeDirectory
from fedpace.transport.tls import TlsFiles
from tests.faults.injection.isolation import Disk
from tests.faults.injection.operator import prepend_python_path

Part = Literal["server", "etcd", "worker", "sum_process", "hook", "all"]
_CHILD_NAMES = {
    "etcd": "etcd",
    "worker": "fedpace-worker",
    "sum_process": "fedpace-sum",
    "hook": "fedpace-hook",
}
# The last record of etcd's log can end in zero bytes.
_WAL_MARGIN_BYTES = 4096


class Node:
    def __init__(
        self, index: int, directory: Path, control_directory: Path, prefix: list[str]
    ) -> None:
        self.index, self.directory = index, directory
        self.data_directory = directory / "data"
        self.etcd_directory = MemberDirectory(NodeDirectory(directory).etcd_directory)
        self._wal_directory = self.etcd_directory.wal_directory
        self.log_path = control_directory.parent / f"node{index + 1}.log"
        self.disk: Disk | None = None
        self.process: subprocess.Popen[bytes] | None = None
        self._known_processes: set[psutil.Process] = set()  # Since the last `stop`.
        self._clock_path = control_directory / f"clock.{index}"
        self._disk_delay_path = control_directory / f"disk_delay.{index}"
        for path in (self._clock_path, self._disk_delay_path):
            path.write_bytes(bytes(8))
        self._backup_directory = directory / "old-data"
        self._command = [*prefix, sys.executable, "-m", "fedpace", "serve", str(directory)]
        self._environment = os.environ | {
            "PYTHONPATH": prepend_python_path(Path(__file__).with_name("startup")),
            "FAULTS_CONTROL_DIRECTORY": str(control_directory),
            "FAULTS_NODE_INDEX": str(index),
        }

    def pin_to_core(self, core: int) -> None:
        """Restrict all the node's processes to `core`, from its next start."""
        self._command = ["taskset", "-c", str(core), *self._command]

    def replace_constants(self, assignments: tuple[str, ...]) -> None:
        """Apply each `module.NAME=VALUE` in all the node's processes, from its next start."""
        self._environment["FAULTS_CONSTANTS"] = " ".join(assignments)

    def start(self, output_path: Path | None = None) -> None:
        self.write_log("start")
        with (output_path or self.log_path).open("ab") as log:
            self.process = subprocess.Popen(
                self._command,
                env=self._environment,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
            )

    def write_log(self, message: str) -> None:
        with self.log_path.open("a") as log:
            log.write(f"--- {time.strftime('%T')} {time.monotonic():.2f} harness: {message}\n")

    def get_processes(self, part: Part = "all") -> list[psutil.Process]:
        if self.process is None or self.process.poll() is not None:
            return []
        try:
            server = psutil.Process(self.process.pid)
            children = server.children(recursive=True)
        except psutil.NoSuchProcess:
            return []
        if part in _CHILD_NAMES:
            return [child for child in children if _is_running_as(child, _CHILD_NAMES[part])]
        return [server] if part == "server" else [server, *children]

    def send_signal(self, signal_number: signal.Signals, part: Part = "all") -> None:
        # Once the server has exited, `get_processes` cannot find its children.
        self._known_processes.update(self.get_processes())
        for process in self.get_processes(part):
            with contextlib.suppress(psutil.NoSuchProcess):
                process.send_signal(signal_number)

    def stop(self, signal_number: signal.Signals = signal.SIGKILL, part: Part = "all") -> None:
        """Signal `part`, and wait until all the node's processes have exited."""
        self.send_signal(signal_number, part)
        processes, self._known_processes = self._known_processes, set()
        if self.process:
            self.process.wait(timeout=60)
        self.process = None
        deadline = time.monotonic() + 10
        while not all(map(has_terminated, processes)):
            if time.monotonic() > deadline:
                raise TimeoutError(f"node {self.index} left processes running: {processes}")
            time.sleep(0.02)

    def wait_for_stopped_process(self, process_id: int) -> None:
        """A process reports a failpoint before it stops itself, and would miss an early SIGCONT."""
        deadline = time.monotonic() + 10
        with contextlib.suppress(psutil.NoSuchProcess):  # The trigger may have killed the node.
            process = psutil.Process(process_id)
            while process.status() not in (psutil.STATUS_STOPPED, psutil.STATUS_ZOMBIE):
                if time.monotonic() > deadline:
                    raise TimeoutError(f"{process} of node {self.index} did not stop itself")
                time.sleep(0.002)

    def set_clock_offset(self, offset_seconds: float) -> None:
        _write_float(self._clock_path, offset_seconds)

    def set_disk_delay(self, delay_seconds: float) -> None:
        _write_float(self._disk_delay_path, delay_seconds)

    def list_written_files(self, start_time: float) -> list[str]:
        """Return the names of the extent files that were modified after the Unix time."""
        names = []
        for path in self.data_directory.glob("files/*"):
            with contextlib.suppress(FileNotFoundError):
                if path.stat().st_mtime >= start_time:
                    names.append(path.name)
        return names

    def erase_disk(self) -> None:
        for path in self.data_directory.iterdir():
            if path.is_dir():
                shutil.rmtree(path)
            else:
                path.unlink()

    def read_leader_term(self) -> int | None:
        """Return the Raft term if this node's etcd member is the leader."""
        directory = NodeDirectory(self.directory)
        member = load_node_config(directory).get_own_member().add_etcd_ports()
        context = TlsFiles(directory.credentials_directory).create_context(ssl.Purpose.SERVER_AUTH)
        connection = http.client.HTTPSConnection(
            member.host, member.etcd_client_port, timeout=2, context=context
        )
        with contextlib.closing(connection), contextlib.suppress(OSError, UnavailableError):
            connection.request("POST", "/v3/maintenance/status", b"{}")
            status = decode_response(connection.getresponse().read(), MemberStatus)
            return status.raft_term if status.leader == status.header.member_id else None
        return None

    def read_raft_index(self) -> int:
        """Return the index of the last entry in etcd's log, or 0."""
        state = read_wal_state(self._wal_directory)
        return state.position[1] if state else 0

    def get_preallocated_wal_bytes(self) -> int:
        """Return the space that etcd has allocated for its next log file."""
        return sum(512 * path.stat().st_blocks for path in self._wal_directory.glob("*.tmp"))

    def release_reclaimable_space(self) -> None:
        """Free what a stopped node's start would: the spool, and etcd's preallocated log space."""
        shutil.rmtree(NodeDirectory(self.directory).spool_directory)
        for path in self._wal_directory.glob("*.tmp"):
            path.unlink()
        path = max(self._wal_directory.glob("*.wal"))
        os.truncate(path, len(path.read_bytes().rstrip(b"\0")) + _WAL_MARGIN_BYTES)

    def has_old_disk(self) -> bool:
        return self._backup_directory.exists()

    def copy_disk(self) -> None:
        """Copy the data directory of a stopped or paused node, for `restore_old_disk`."""
        shutil.rmtree(self._backup_directory, ignore_errors=True)
        _copy_directory(self.data_directory, self._backup_directory)

    def copy_directory(self, destination: Path) -> None:
        """Copy a stopped node with its configuration and credentials."""
        _copy_directory(self.directory, destination)

    def restore_old_disk(self) -> None:
        self.erase_disk()
        _copy_directory(self._backup_directory, self.data_directory)


def _is_running_as(process: psutil.Process, name: str) -> bool:
    with contextlib.suppress(psutil.NoSuchProcess):
        return process.name() == name and process.status() != psutil.STATUS_ZOMBIE
    return False


def _write_float(path: Path, value: float) -> None:
    """Overwrite in place, since the node has the file mapped."""
    with path.open("r+b") as file:
        file.write(struct.pack("d", value))


def _copy_directory(source: Path, destination: Path) -> None:
    subprocess.run(["cp", "-a", "--sparse=always", f"{source}/.", destination], check=True)
