"""An etcd member, in private namespaces whose name server answers late."""

import asyncio
import os
import select
import socket
import struct
import subprocess
import sys
import threading
from pathlib import Path

import pytest
from yarl import URL

from fedpace.deployment.certificates import create_authority
from fedpace.ledger.records import Member
from fedpace.log.etcd.directory import MemberDirectory
from fedpace.log.etcd.gateway import get_peer_url
from fedpace.log.etcd.process import LOOPBACK, EtcdProcess, InitialCluster, build_command
from fedpace.log.etcd.resolving_proxy import start_proxy
from fedpace.transport.resolver import resolve_host
from tests.faults.injection.isolation import UNSHARE_COMMAND, is_isolation_available, run_command
from tests.support.protocol_vectors import REPOSITORY_DIRECTORY

_CONFIG_PATH = Path("/etc/resolv.conf")
_DELAY_SECONDS = _OBSERVATION_SECONDS = 4.5


def answer_queries(server: socket.socket, delay_seconds: float, is_down: threading.Event) -> None:
    """Resolve every name to LOOPBACK."""
    while True:
        query, client_address = server.recvfrom(512)
        question = query[12 : query.index(0, 12) + 5]
        is_ipv4 = question[-3] == 1
        reply = query[:2] + struct.pack(">5H", 0x8180, 1, is_ipv4, 0, 0) + question
        if is_ipv4:
            reply += struct.pack(">3HIH", 0xC00C, 1, 1, 60, 4) + socket.inet_aton(LOOPBACK)
        if not is_down.is_set():
            threading.Timer(delay_seconds, server.sendto, (reply, client_address)).start()


def check_member_connects(directory: Path, *, is_running: bool) -> bool:
    """The peer never answers, so a joining etcd would exit in either case.

    With `is_running`, the name server is fast at first, and stops before the peer listens.
    """
    if os.getppid() != 1:
        raise RuntimeError("this must run in a process that UNSHARE_COMMAND started")
    (directory / "resolv.conf").write_text(f"nameserver {LOOPBACK}\n")
    run_command("mount", "--bind", directory / "resolv.conf", _CONFIG_PATH)
    (server := socket.socket(type=socket.SOCK_DGRAM)).bind((LOOPBACK, 53))
    arguments = server, 0.0 if is_running else _DELAY_SECONDS, (is_down := threading.Event())
    threading.Thread(target=answer_queries, args=arguments, daemon=True).start()
    voter = Member("node1", LOOPBACK, 8700, 8701, 8702, 8703)
    tls = create_authority().issue_node_files(directory / "tls", voter.name, [])
    peers = InitialCluster({"node1": str(get_peer_url(voter)), "node2": "https://peer.test:8713"})
    peers.token = "test" * is_running  # The member of a new cluster keeps calling its peer.
    command = build_command(MemberDirectory(directory), voter, LOOPBACK, tls, peers)
    run_command("ip", "address", "add", "10.0.0.1/32", "dev", "lo")  # For AI_ADDRCONFIG.

    async def run_member() -> bool:
        await resolve_host("peer.test")  # A node calls the voters before it starts its member.
        process = EtcdProcess(command, directory / "etcd.log")
        try:
            if is_running:
                await asyncio.sleep(_OBSERVATION_SECONDS / 2)
                is_down.set()
                await asyncio.sleep(_OBSERVATION_SECONDS / 2)  # Answered lookups end.
                peer.listen()
                await asyncio.to_thread(select.select, [peer], [], [], _OBSERVATION_SECONDS)
                assert not process.has_exited(), process.describe_exit()
            while not (is_running or process.has_exited() or select.select([peer], [], [], 0)[0]):
                await asyncio.sleep(0.05)
            return bool(select.select([peer], [], [], 0)[0])
        finally:
            process.kill()
            await process.wait_for_exit()

    with socket.socket() as peer:
        peer.bind((LOOPBACK, 8713))
        if not is_running:
            peer.listen()
        return asyncio.run(run_member())


def run_isolated_check(directory: Path, phase: str) -> bytes:
    if not (is_isolation_available() and _CONFIG_PATH.is_file()):
        pytest.skip("it needs root, namespaces and /etc/resolv.conf")
    module = "tests.log.etcd.test_slow_name_server"
    command = [*UNSHARE_COMMAND, sys.executable, "-m", module, directory, phase]
    return subprocess.check_output(command, cwd=REPOSITORY_DIRECTORY, timeout=300)


def test_joining_member_reaches_its_peer_through_a_slow_name_server(tmp_path: Path) -> None:
    assert run_isolated_check(tmp_path, "joining") == b"True\n"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a start gives it the proxy")
def test_running_member_reaches_its_peer_after_the_name_server_has_stopped(tmp_path: Path) -> None:
    assert run_isolated_check(tmp_path, "running") == b"True\n"


def test_proxy_relays_nothing_without_its_credentials() -> None:
    with (
        socket.create_server((LOOPBACK, 0)) as peer,
        socket.create_connection((LOOPBACK, URL(start_proxy()).port)) as client,
    ):
        client.sendall(f"CONNECT {LOOPBACK}:{peer.getsockname()[1]} HTTP/1.1\r\n\r\n".encode())
        assert client.recv(100) == b""


if __name__ == "__main__":
    print(check_member_connects(Path(sys.argv[1]), is_running=sys.argv[2] == "running"))
