"""Extent stores in one process, with real directories, sockets and TLS."""

import asyncio
import shutil
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass
from pathlib import Path

from fedpace.deployment.certificates import create_authority
from fedpace.deployment.ports import find_free_ports
from fedpace.extents.config import StorageConfig
from fedpace.extents.local import LocalFiles
from fedpace.extents.store import ExtentStore, FileKind
from fedpace.ledger.records import Extent, Member
from fedpace.model.encoding import ByteBuffer
from fedpace.transport.peers import BufferHandler, PeerClient, PeerServer
from tests.support.waiting import wait_until_async

VOTERS = ["node1", "node2", "node3"]


class PausableServer(PeerServer):
    """While `is_running` is clear, it accepts calls and does not answer them."""

    is_running: asyncio.Event
    waiting_count = 0

    def add_buffer_handler(self, name: str, handler: BufferHandler) -> None:
        async def handle_when_running(body: memoryview) -> ByteBuffer:
            self.waiting_count += 1
            await self.is_running.wait()
            self.waiting_count -= 1
            return await handler(body)

        super().add_buffer_handler(name, handle_when_running)


@dataclass
class StoreNode:
    store: ExtentStore
    server: PausableServer
    client: PeerClient


class ExtentCluster:
    """The nodes are node1, node2, ...; the first three are voters."""

    def __init__(
        self, root: Path, node_count: int, config: StorageConfig, domains: str = ""
    ) -> None:
        """`domains` has one letter for each node's failure domain."""
        self.root, self.config = root, config
        self.authority = create_authority()
        self.members = {
            f"node{number}": Member(
                f"node{number}",
                "127.0.0.1",
                0,
                port,
                etcd_peer_port=1 if number <= 3 else None,
                failure_domain=domains[number - 1 : number],
            )
            for number, port in enumerate(find_free_ports(node_count), 1)
        }
        self.nodes: dict[str, StoreNode] = {}

    def __getitem__(self, name: str) -> ExtentStore:
        return self.nodes[name].store

    async def start_node(self, name: str, config: StorageConfig | None = None) -> ExtentStore:
        tls = self.authority.issue_node_files(self.root / "tls" / name, name, [])
        server = PausableServer("127.0.0.1", self.members[name].peer_port, tls)
        server.is_running = asyncio.Event()
        server.is_running.set()
        client = PeerClient(tls)
        store = ExtentStore(
            self.root / name,
            node_name=name,
            members=self.members,
            config=config or self.config,
            peer_server=server,
            peer_client=client if len(self.members) > 1 else None,
        )
        store.start_writing(1)
        await server.start()
        self.nodes[name] = StoreNode(store, server, client)
        return store

    async def stop_node(self, name: str) -> None:
        node = self.nodes.pop(name)
        node.server.is_running.set()
        await node.server.close()
        await node.store.close()
        await node.client.close()

    async def append_to_all_holders(
        self, writer: str, kind: FileKind, parts: Sequence[ByteBuffer]
    ) -> Extent:
        """Append, and wait for the copies that were still in flight at the quorum."""
        extent = await self[writer].append(kind, parts)
        expected_names = sorted(extent.holders)
        await wait_until_async(
            lambda: not extent.length or self.list_copies(extent) == expected_names
        )
        return extent

    def pause_node(self, name: str) -> None:
        self.nodes[name].server.is_running.clear()

    def resume_node(self, name: str) -> None:
        self.nodes[name].server.is_running.set()

    def erase_disk(self, name: str) -> None:
        shutil.rmtree(self.root / name)

    def list_copies(self, extent: Extent) -> list[str]:
        """Return the nodes whose directory has a good copy, whether or not they run."""
        names = sorted(path.name for path in self.root.glob("node*"))
        return [name for name in names if LocalFiles(self.root / name).read_extent(extent)]

    def corrupt_copy(self, name: str, extent: Extent) -> None:
        with (self.root / name / extent.file_name).open("r+b") as file:
            file.seek(extent.offset + extent.length // 2)
            inverted = bytes([file.read(1)[0] ^ 0xFF])
            file.seek(-1, 1)
            file.write(inverted)

    async def close(self) -> None:
        await asyncio.gather(*map(self.stop_node, list(self.nodes)))


StartStores = Callable[..., Awaitable[ExtentCluster]]
