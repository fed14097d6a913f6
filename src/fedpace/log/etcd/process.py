"""Runs one etcd process, which dies with its node and is only ever stopped with SIGKILL."""

import asyncio
import contextlib
import fcntl
import functools
import logging
import logging.handlers
import math
import os
import platform
import re
import shutil
import signal
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Awaitable, Container
from pathlib import Path
from typing import IO

import msgspec
import psutil
from yarl import URL

from fedpace.errors import InputError, UnavailableError
from fedpace.ledger.records import Member
from fedpace.log.etcd import split_votes
from fedpace.log.etcd.directory import MemberDirectory
from fedpace.log.etcd.gateway import get_client_url, get_peer_url
from fedpace.log.etcd.resolving_proxy import start_proxy
from fedpace.transport.resolver import are_lookups_slow
from fedpace.transport.tls import TlsFiles

# etcd's suggested maximum. The log is trimmed long before, at a few tens of MB.
QUOTA_BYTES = 8 << 30
LOOPBACK = "127.0.0.1"
_OUTPUT_PIPE_BYTES = 1 << 20  # The most that Linux grants by default.

# The lowest patch number of each supported release. Before 3.5.6, a member that is killed can skip
# or repeat entries, which renumbers its records. 3.5.1 to 3.5.19 do not persist a learner's
# promotion in the v3 store (etcd issue 19557), so 3.6 could take such a member for a learner.
_MINIMUM_PATCH_NUMBERS = {"3.4": 16, "3.5": 6}
_VERSION_PATTERN = re.compile(r"etcd Version: ([0-9]+\.[0-9]+)\.([0-9]+)")
_INSTALLATION_ADVICE = (
    "Install it with `apt-get install etcd-server` or `conda install -c conda-forge etcd`, or set "
    "FEDPACE_ETCD to its path"
)

_FIXED_FLAGS = {
    "heartbeat-interval": 40,
    "election-timeout": 400,
    # A member that was cut off must not depose the leader when it returns.
    "pre-vote": "true",
    # The check refuses membership changes for 5 s after any connection. The gate has its own.
    "strict-reconfig-check": "false",
    # Bounds the Raft entries in memory, and the WAL that a start replays.
    "snapshot-count": 10_000,
    "max-snapshots": 2,
    "max-wals": 2,
    "client-cert-auth": "true",
    "peer-client-cert-auth": "true",
    # The authority signs only nodes. Their source addresses may differ from `host` behind NAT.
    "experimental-peer-skip-client-san-verification": "true",
    "listen-metrics-urls": "https://127.0.0.1:0",
    "logger": "zap",
    "log-outputs": "stderr",
    # Only these lines show a split vote. The member's log file omits the others.
    "log-level": "info",
}
# Sets PR_SET_PDEATHSIG, which survives exec. `preexec_fn` could deadlock in a threaded parent.
_LAUNCHER = """
import ctypes, os, signal, sys
if sys.platform == "linux":
    ctypes.CDLL(None).prctl(1, signal.SIGKILL)
if os.getppid() == int(sys.argv[1]):
    os.execv(sys.argv[2], sys.argv[2:])
"""
_FATAL_LINE = re.compile(r'^(panic|fatal error|unexpected fault|flag )|"level":"(panic|fatal)"')
_ENVIRONMENT_FAILURE = re.compile(
    "no space left|quota exceeded|file too large|read-only file system|permission denied"
    "|not permitted|too many open files|out of memory|cannot allocate|temporarily unavailable"
    "|already locked|bind:|tls:|x509:|^flag ",
    re.IGNORECASE,
)
_MAX_LOG_BYTES = 2 << 20


class InitialCluster(msgspec.Struct):
    """What a member with an empty directory needs. A `token` makes it create a new cluster."""

    peer_urls: dict[str, str]
    token: str = ""


def find_etcd() -> Path:
    """Return the etcd program: $FEDPACE_ETCD, or else `etcd` on the PATH."""
    name = os.environ.get("FEDPACE_ETCD") or "etcd"
    path = shutil.which(name)
    if path is None:
        raise InputError(
            f"a cluster needs etcd 3.4 or 3.5, but the program {name!r} was not found. "
            + _INSTALLATION_ADVICE
        )
    _check_version(path, os.stat(path).st_mtime_ns)
    return Path(path).absolute()


def read_etcd_release() -> str:
    """Return the release of this node's etcd program, such as "3.5"."""
    path = find_etcd()
    return _check_version(str(path), path.stat().st_mtime_ns)


@functools.cache
def _check_version(path: str, modification_time: int) -> str:
    """Return the release.

    `modification_time` only keys the cache, so that a package upgrade is checked again.
    """
    result = subprocess.run(
        [path, "--version"], env=_build_environment(), capture_output=True, errors="replace"
    )
    match = _VERSION_PATTERN.search(result.stdout)
    if match is None or int(match[2]) < _MINIMUM_PATCH_NUMBERS.get(match[1], math.inf):
        supported = " or ".join(
            f"{release} from {release}.{patch}" for release, patch in _MINIMUM_PATCH_NUMBERS.items()
        )
        reported = (result.stdout + result.stderr).partition("\n")[0][:200]
        raise InputError(
            f"a cluster needs etcd {supported}, but {path} reports {reported!r}. "
            + _INSTALLATION_ADVICE
        )
    return match[1]


def kill_orphans(directory: MemberDirectory) -> None:
    """Kill any etcd that an earlier node left on `directory`, which this node has locked."""
    flags = {_get_data_flag(directory), _get_data_flag(MemberDirectory(directory.copy_root))}
    for process in psutil.process_iter(["cmdline"]):
        if flags.intersection(process.info["cmdline"] or ()):
            with contextlib.suppress(psutil.NoSuchProcess):
                process.kill()
            while not has_terminated(process):
                time.sleep(0.01)


def has_terminated(process: psutil.Process) -> bool:
    """Return whether `process` has released its files. Its parent may never collect its status."""
    try:
        return process.status() == psutil.STATUS_ZOMBIE and process.num_threads() <= 1
    except psutil.NoSuchProcess:
        return True


def resolve_listen_address(bind_host: str, voter: Member) -> str:
    """Return `bind_host` as the IP address that etcd requires, if both ports are free there."""
    address = bind_host
    for port in (voter.etcd_client_port, voter.etcd_peer_port):
        try:
            found = socket.getaddrinfo(bind_host, port, type=socket.SOCK_STREAM)
            family, *_, socket_address = min(found, key=lambda entry: entry[0])  # IPv4 first.
            address = str(socket_address[0])
            socket.create_server((address, port), family=family).close()
        except OSError as error:
            raise InputError(
                f"etcd cannot listen on host={bind_host} port={port}: {error.strerror}"
            ) from error
    return address


def create_private_voter(voter: Member) -> Member:
    """Return `voter` with two unused ports on loopback, which no other node knows."""
    with (
        socket.create_server((LOOPBACK, 0)) as client_socket,
        socket.create_server((LOOPBACK, 0)) as peer_socket,
    ):
        return msgspec.structs.replace(
            voter,
            host=LOOPBACK,
            etcd_client_port=client_socket.getsockname()[1],
            etcd_peer_port=peer_socket.getsockname()[1],
        )


def build_command(
    directory: MemberDirectory,
    voter: Member,
    listen_address: str,
    tls: TlsFiles,
    initial_cluster: InitialCluster,
    **overridden_flags: object,
) -> list[str]:
    peer_urls = initial_cluster.peer_urls or {voter.name: str(get_peer_url(voter))}
    listen_url = URL.build(scheme="https", host=listen_address)
    flags = _FIXED_FLAGS | {
        "name": voter.name,
        "quota-backend-bytes": QUOTA_BYTES,
        "listen-client-urls": listen_url.with_port(voter.etcd_client_port),
        "listen-peer-urls": listen_url.with_port(voter.etcd_peer_port),
        "advertise-client-urls": get_client_url(voter),
        "initial-advertise-peer-urls": get_peer_url(voter),
        "initial-cluster": ",".join(f"{name}={url}" for name, url in peer_urls.items()),
        "initial-cluster-state": "new" if initial_cluster.token else "existing",
        "initial-cluster-token": initial_cluster.token or "fedpace",
    }
    for prefix in ("", "peer-"):
        flags[f"{prefix}trusted-ca-file"] = tls.authority_path
        flags[f"{prefix}cert-file"] = tls.certificate_path
        flags[f"{prefix}key-file"] = tls.key_path
    arguments = [f"--{name}={value}" for name, value in (flags | overridden_flags).items()]
    return [str(find_etcd()), _get_data_flag(directory), *arguments]


class EtcdProcess:
    """Create it on the event loop's thread: Linux kills the process when that thread ends."""

    def __init__(self, command: list[str], log_path: Path) -> None:
        self._process = subprocess.Popen(
            [sys.executable, "-I", "-S", "-c", _LAUNCHER, str(os.getpid()), *command],
            env=_build_environment() | _build_proxy_environment(),
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
        )
        # etcd blocks once the pipe is full, as while this process is paused. Only Linux has this.
        with contextlib.suppress(OSError, AttributeError):
            assert self._process.stdout is not None
            fcntl.fcntl(self._process.stdout, fcntl.F_SETPIPE_SZ, _OUTPUT_PIPE_BYTES)
        self.pid = self._process.pid
        self._fatal_line = ""
        self._has_tied = False
        self._metrics_url: URL | None = None
        self._exited = asyncio.Event()
        arguments = (self._process.stdout, log_path, asyncio.get_running_loop())
        threading.Thread(target=self._copy_output, args=arguments, daemon=True).start()

    async def wait_for_exit(self) -> None:
        await self._exited.wait()

    async def run_until_exit(self, step: Awaitable[object]) -> None:
        """Wait for `step`. Cancel it and raise if etcd exits first."""
        step_task = asyncio.ensure_future(step)
        exit_task = asyncio.ensure_future(self.wait_for_exit())
        try:
            await asyncio.wait([step_task, exit_task], return_when=asyncio.FIRST_COMPLETED)
            if not step_task.done():
                raise UnavailableError(self.describe_exit())
            step_task.result()
        finally:
            step_task.cancel()
            exit_task.cancel()
            await asyncio.gather(step_task, exit_task, return_exceptions=True)

    def has_exited(self) -> bool:
        return self._exited.is_set()

    def kill(self) -> None:
        self._process.kill()

    async def pause_process(self, duration_seconds: float) -> None:
        self._process.send_signal(signal.SIGSTOP)
        try:
            await asyncio.sleep(duration_seconds)
        finally:
            self._process.send_signal(signal.SIGCONT)

    def is_listening(self, port: int | None) -> bool:
        with contextlib.suppress(psutil.NoSuchProcess):
            return any(
                item.status == psutil.CONN_LISTEN and item.laddr.port == port
                for item in psutil.Process(self.pid).net_connections("tcp")
            )
        return False

    def find_metrics_url(self, known_ports: Container[int | None]) -> URL | None:
        """Return the URL on the port that the kernel chose, once etcd listens there.

        The result is cached, since the search parses every TCP socket of the machine.
        """
        if self._metrics_url is None or self.has_exited():
            self._metrics_url = self._search_metrics_url(known_ports)
        return self._metrics_url

    def _search_metrics_url(self, known_ports: Container[int | None]) -> URL | None:
        with contextlib.suppress(psutil.NoSuchProcess):
            for connection in psutil.Process(self.pid).net_connections("tcp4"):
                port = connection.laddr.port
                if connection.status == psutil.CONN_LISTEN and port not in known_ports:
                    return URL.build(scheme="https", host=LOOPBACK, port=port, path="/metrics")
        return None

    def describe_exit(self) -> str:
        return f"etcd exited with status {self._process.returncode}: {self._fatal_line[:600]}"

    def has_data_failure(self) -> bool:
        """Return whether etcd crashed for a reason that is not known to be outside its files."""
        has_crashed = self.has_exited() and bool(self._fatal_line)
        return has_crashed and not _ENVIRONMENT_FAILURE.search(self._fatal_line)

    def _delay_campaign(self) -> None:
        """It blocks the output's thread, since a busy event loop would extend the pause."""
        self._has_tied = True
        self._pause_candidate(split_votes.PAUSE_SECONDS)
        arguments = [split_votes.SECOND_PAUSE_SECONDS]
        threading.Timer(split_votes.GAP_SECONDS, self._pause_candidate, arguments).start()

    def _pause_candidate(self, duration_seconds: float) -> None:
        if self._has_tied:
            self._process.send_signal(signal.SIGSTOP)
            time.sleep(duration_seconds)
            self._process.send_signal(signal.SIGCONT)

    def _copy_output(
        self, output: IO[bytes], log_path: Path, loop: asyncio.AbstractEventLoop
    ) -> None:
        handler = _OutputHandler(log_path, maxBytes=_MAX_LOG_BYTES, backupCount=1, delay=True)
        with output:
            for data in output:
                line = data.decode(errors="replace").rstrip()
                if not self._fatal_line and _FATAL_LINE.search(line):
                    self._fatal_line = line
                if split_votes.has_ended_tie(line):
                    self._has_tied = False
                if split_votes.has_lost_tie(line):
                    self._delay_campaign()
                elif line.startswith('{"level":"info"'):
                    continue
                handler.emit(logging.makeLogRecord({"msg": line}))
        with contextlib.suppress(OSError):
            handler.close()
        self._process.wait()
        with contextlib.suppress(RuntimeError):  # The event loop is closed.
            loop.call_soon_threadsafe(self._exited.set)


class _OutputHandler(logging.handlers.RotatingFileHandler):
    def handleError(self, record: logging.LogRecord) -> None:  # noqa: N802
        """Drop the line: a full disk must not flood the node's own log."""


def _get_data_flag(directory: MemberDirectory) -> str:
    return f"--data-dir={directory.data_directory}"


def _build_environment() -> dict[str, str]:
    """Return an environment without etcd's own settings, such as auto-compaction, and proxies."""
    environment = {
        name: value
        for name, value in os.environ.items()
        if not name.startswith("ETCD_") and not name.lower().endswith("_proxy")
    }
    environment.setdefault("GOMAXPROCS", "2")
    if platform.machine() in ("aarch64", "arm64"):
        environment["ETCD_UNSUPPORTED_ARCH"] = "arm64"
    return environment


def _build_proxy_environment() -> dict[str, str]:
    """Only names need the proxy. etcd's JSON gateway dials its own numeric address."""
    if not are_lookups_slow():
        return {}
    return {"HTTPS_PROXY": start_proxy(), "NO_PROXY": "0.0.0.0/0,::/0"}
