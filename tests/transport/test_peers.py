import asyncio
import os
from collections.abc import AsyncIterator
from pathlib import Path

import msgspec
import pytest

from fedpace.deployment.certificates import create_authority
from fedpace.errors import InputError, UnavailableError
from fedpace.extents.config import StorageConfig
from fedpace.ledger.records import encode_value
from fedpace.transport import peers
from fedpace.transport.peers import PeerClient, PeerServer, PeerStoppedError
from fedpace.transport.tls import TlsFiles
from tests.support.extent_cluster import ExtentCluster


@pytest.fixture
async def cluster(tmp_path: Path) -> AsyncIterator[ExtentCluster]:
    async def reverse_body(body: bytes) -> bytes:
        if body == b"refused":
            raise InputError("the body was refused")
        return body[::-1]

    cluster = ExtentCluster(tmp_path, 2, StorageConfig(reserved_disk_bytes=0))
    for name in cluster.members:
        await cluster.start_node(name)
        cluster.nodes[name].server.add_handler("reverse", reverse_body)
    yield cluster
    await cluster.close()


async def _call_node2(
    cluster: ExtentCluster, body: bytes, name: str = "reverse", timeout_seconds: float = 60.0
) -> bytes:
    client = cluster.nodes["node1"].client
    return await client.call(cluster.members["node2"], name, body, timeout_seconds=timeout_seconds)


async def test_concurrent_calls_get_their_own_results(cluster: ExtentCluster) -> None:
    bodies = [os.urandom(length) for length in (0, 1, 16_384, 70_000, 5_000_000, 3)]
    for _ in range(2):
        results = await asyncio.gather(*(_call_node2(cluster, body) for body in bodies))
        assert results == [body[::-1] for body in bodies]


async def test_handler_error_and_unknown_name_are_reported(cluster: ExtentCluster) -> None:
    with pytest.raises(UnavailableError, match=r"node=node2.*the body was refused"):
        await _call_node2(cluster, b"refused")
    with pytest.raises(UnavailableError, match="no such handler"):
        await _call_node2(cluster, b"", "unknown")
    assert await _call_node2(cluster, b"ab") == b"ba"


async def test_late_result_is_not_given_to_the_next_call(cluster: ExtentCluster) -> None:
    await _call_node2(cluster, b"")
    cluster.pause_node("node2")
    with pytest.raises(UnavailableError, match=r"timeout_seconds=0\.1"):
        await _call_node2(cluster, b"first", timeout_seconds=0.1)
    cluster.resume_node("node2")
    assert await _call_node2(cluster, b"ab") == b"ba"


async def test_call_that_is_too_short_to_connect_gets_a_spare_connection(
    cluster, monkeypatch
) -> None:
    is_reachable, attempts, open_stream = asyncio.Event(), set(), peers.open_tls_stream

    async def open_delayed_stream(*arguments):
        attempts.add(task := asyncio.current_task())
        try:
            await is_reachable.wait()
            return await open_stream(*arguments)
        finally:
            attempts.discard(task)

    monkeypatch.setattr(peers, "open_tls_stream", open_delayed_stream)
    for _ in range(3):
        with pytest.raises(UnavailableError, match="timeout_seconds"):
            await _call_node2(cluster, b"", timeout_seconds=0.01)
    await asyncio.sleep(0.05)
    (attempt,) = attempts
    is_reachable.set()
    await asyncio.wait([attempt])
    is_reachable.clear()
    assert await _call_node2(cluster, b"ab") == b"ba"


async def test_calls_resume_after_the_server_restarts(cluster: ExtentCluster) -> None:
    await _call_node2(cluster, b"")
    await cluster.stop_node("node2")
    with pytest.raises(PeerStoppedError):
        await _call_node2(cluster, b"")
    await cluster.start_node("node2")
    assert await _call_node2(cluster, encode_value(None), "extent.probe") == encode_value(None)


async def test_certificate_of_another_installation_is_refused(
    cluster: ExtentCluster, tmp_path: Path
) -> None:
    other = create_authority().issue_node_files(tmp_path / "other", "node", ["127.0.0.1"])
    other.authority_path.write_bytes(TlsFiles(tmp_path / "tls/node1").authority_path.read_bytes())
    client = PeerClient(other)
    with pytest.raises(UnavailableError):
        await client.call(cluster.members["node2"], "reverse", b"", timeout_seconds=60)
    await client.close()


async def test_port_in_use_is_named(cluster: ExtentCluster, tmp_path: Path) -> None:
    port = cluster.members["node1"].peer_port
    server = PeerServer("127.0.0.1", port, TlsFiles(tmp_path / "tls/node1"))
    with pytest.raises(InputError, match=f"peer_port={port}"):
        await server.start()
    await server.close()


async def test_node_cannot_answer_for_another_member_at_its_address(cluster: ExtentCluster) -> None:
    await _call_node2(cluster, b"")  # Leaves an idle connection to that address.
    alias = msgspec.structs.replace(cluster.members["node2"], name="node3")
    with pytest.raises(UnavailableError, match="certificate of node2"):
        await cluster.nodes["node1"].client.call(alias, "reverse", b"", timeout_seconds=60)
