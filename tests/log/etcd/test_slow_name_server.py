"""A joining etcd member, in private namespaces whose name server answers late."""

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


def answer_queries(server: socket.socket, delay_seconds: float) -> None:
    """Resolve every name to LOOPBACK."""
    while True:
        query, client_address = server.recvfrom(512)
        question = query[12 : query.index(0, 12) + 5]
        is_ipv4 = question[-3] == 1
        reply = query[:2] + struct.pack(">5H", 0x8180, 1, is_ipv4, 0, 0) + question
        if is_ipv4:
            reply += struct.pack(">3HIH", 0xC00C, 1, 1, 60, 4) + socket.inet_aton(LOOPBACK)
        threading.Timer(delay_seconds, server.sendto, (reply, client_address)).start()


def check_member_connects(directory: Path, delay_seconds: float) -> bool:
    """The peer never answers, so etcd would exit in either case."""
    if os.getppid() != 1:
        raise RuntimeError("this must run in a process that UNSHARE_COMMAND started")
    (directory / "resolv.conf").write_text(f"nameserver {LOOPBACK}\n")
    run_command("mount", "--bind", directory / "resolv.conf", _CONFIG_PATH)
    (server := socket.socket(type=socket.SOCK_DGRAM)).bind((LOOPBACK, 53))
    threading.Thread(target=answer_queries, args=(server, delay_seconds), daemon=True).start()
    voter = Member("node1", LOOPBACK, 8700, 8701, 8702, 8703)
    tls = create_authority().issue_node_files(directory / "tls", voter.name, [])
    peers = InitialCluster({"node1": str(get_peer_url(voter)), "node2": "https://peer.test:8713"})
    command = build_command(MemberDirectory(directory), voter, LOOPBACK, tls, peers)
    run_command("ip", "address", "add", "10.0.0.1/32", "dev", "lo")  # For AI_ADDRCONFIG.

    async def run_member() -> bool:
        await resolve_host("peer.test")  # A node calls the voters before it starts its member.
        process = EtcdProcess(command, directory / "etcd.log")
        try:
            while not (process.has_exited() or select.select([peer], [], [], 0)[0]):
                await asyncio.sleep(0.05)
            return bool(select.select([peer], [], [], 0)[0])
        finally:
            process.kill()
            await process.wait_for_exit()

    with socket.create_server((LOOPBACK, 8713)) as peer:
        return asyncio.run(run_member())


def test_joining_member_reaches_its_peer_through_a_slow_name_server(tmp_path: Path) -> None:
    if not (is_isolation_available() and _CONFIG_PATH.is_file()):
        pytest.skip("it needs root, namespaces and /etc/resolv.conf")
    module = "tests.log.etcd.test_slow_name_server"
    command = [*UNSHARE_COMMAND, sys.executable, "-m", module, tmp_path, "4.5"]
    assert subprocess.check_output(command, cwd=REPOSITORY_DIRECTORY, timeout=300) == b"True\n"


def test_proxy_relays_nothing_without_its_credentials() -> None:
    with (
        socket.create_server((LOOPBACK, 0)) as peer,
        socket.create_connection((LOOPBACK, URL(start_proxy()).port)) as client,
    ):
        client.sendall(f"CONNECT {LOOPBACK}:{peer.getsockname()[1]} HTTP/1.1\r\n\r\n".encode())
        assert client.recv(100) == b""


if __name__ == "__main__":
    print(check_member_connects(Path(sys.argv[1]), float(sys.argv[2])))
