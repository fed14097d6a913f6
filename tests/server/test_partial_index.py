"""In a large cluster, a resumed upload finds its earlier bytes without asking every node."""

import asyncio
from types import SimpleNamespace

import pytest

from fedpace.errors import UnavailableError
from fedpace.server.config import Limits
from fedpace.server.ingest import partial_index
from fedpace.server.ingest.calls import FIND_PARTIAL, RECORD_PARTIAL, PartialUpload
from fedpace.server.ingest.partial_index import PartialIndex
from fedpace.server.ingest.spool import Spool
from fedpace.server.ingest.spool_files import SpoolFiles
from fedpace.server.replica.broadcast import Broadcast
from fedpace.transport.channel import Channel

KEY, HELD_LENGTH, PAYLOAD_LENGTH = "key", 100, 1024


class Cluster:
    """Real spools and indexes, on a virtual clock and a network in memory."""

    def __init__(self, directory, monkeypatch, node_count, format_version=5):
        self.directory, self.now, self.call_count = directory, 0.0, 0
        self.nodes, self.silent_names, self._tick = {}, set(), asyncio.Event()
        self.state = SimpleNamespace(members={}, format_version=format_version)
        fake = SimpleNamespace(sleep=lambda _: self._tick.wait(), create_task=asyncio.create_task)
        monkeypatch.setattr(partial_index, "asyncio", fake)
        monkeypatch.setattr(partial_index, "time", SimpleNamespace(monotonic=lambda: self.now))
        for index in range(node_count):
            self.start_node(f"node{index:02}")

    def start_node(self, name):
        if name in self.nodes:
            self.nodes[name].task.cancel()
        self.state.members[name] = SimpleNamespace(name=name)
        node = SimpleNamespace(handlers={}, channel=Channel())
        node.replica = replica = SimpleNamespace(node_name=name, state=self.state, has_quorum=True)
        broadcast = Broadcast(replica, SimpleNamespace(add_handler=node.handlers.__setitem__), self)
        node.files, node.index = SpoolFiles(self.directory / name), PartialIndex(replica, broadcast)
        spool = Spool(node.files, Limits(), broadcast, 1024, lambda: None, lambda: 0, node.index)
        spool.add_handlers(node.channel)
        node.task, self.nodes[name] = asyncio.create_task(node.index.run(spool.list_keys)), node

    async def call(self, member, name, body, timeout_seconds):
        self.call_count += 1
        if member.name in self.silent_names:
            raise UnavailableError(f"node={member.name} is silent")
        return await self.nodes[member.name].handlers[name](body)

    async def call_with_buffers(self, member, name, parts, timeout_seconds, progress):
        return await self.call(member, name, b"".join(parts), timeout_seconds)

    async def advance_clock(self, seconds):
        for _ in range(0, seconds, 2):
            self.now += 2
            self._tick.set()
            self._tick = asyncio.Event()
            for _ in range(8):
                await asyncio.sleep(0)

    def list_index_nodes(self):
        return self.nodes["node00"].index._list_index_nodes(KEY)

    def list_other_nodes(self):
        return [name for name in self.nodes if name not in self.list_index_nodes()]

    async def interrupt_upload(self):
        node = self.nodes[self.list_other_nodes()[0]]
        await node.files.write_bytes(KEY, 0, bytes(HELD_LENGTH))
        await node.channel.call(
            RECORD_PARTIAL, PartialUpload(KEY, "meter", 0, HELD_LENGTH, PAYLOAD_LENGTH)
        )
        await self.advance_clock(2)

    async def find_offset(self, name, range_start=PAYLOAD_LENGTH):
        self.call_count, upload = 0, PartialUpload(KEY, "meter", 0, range_start, PAYLOAD_LENGTH)
        return await self.nodes[name].channel.call(FIND_PARTIAL, upload)


@pytest.mark.parametrize("node_count", [13, 48])
async def test_calls_of_an_offset_query_do_not_grow_with_the_node_count(
    tmp_path, monkeypatch, node_count
):
    cluster = Cluster(tmp_path, monkeypatch, node_count)
    await cluster.advance_clock(40)
    assert await cluster.find_offset(name := cluster.list_other_nodes()[1]) == 0
    assert cluster.call_count == 2
    await cluster.interrupt_upload()
    assert await cluster.find_offset(name) == HELD_LENGTH
    assert cluster.call_count <= 5  # The lookups, the fetch, and the reports of the new copy.


@pytest.mark.parametrize("seconds", [0, 10, 28, 32, 200])
@pytest.mark.parametrize("event", ["restart", "silence", "new_member", "lost_report", "format_4"])
async def test_bytes_are_found_while_the_index_is_incomplete(tmp_path, monkeypatch, event, seconds):
    cluster = Cluster(tmp_path, monkeypatch, 13)
    await cluster.advance_clock(40)
    name, index_names = cluster.list_other_nodes()[1], cluster.list_index_nodes()
    if event == "format_4":
        cluster.state.format_version = 4
        monkeypatch.setattr(PartialIndex, "report_key", lambda *_: None)
    cluster.silent_names = set(index_names[: {"silence": 2, "lost_report": 1}.get(event, 0)])
    await cluster.interrupt_upload()
    if event == "lost_report":
        cluster.silent_names = set()
    for started_name in {"restart": index_names, "new_member": ["node13"]}.get(event, []):
        cluster.start_node(started_name)
    await cluster.advance_clock(seconds)
    assert await cluster.find_offset(name) == HELD_LENGTH


async def test_holder_that_was_cut_off_reports_at_its_return(tmp_path, monkeypatch):
    cluster = Cluster(tmp_path, monkeypatch, 13)
    await cluster.advance_clock(44)
    holder, name = cluster.list_other_nodes()[:2]
    cluster.silent_names, cluster.nodes[holder].replica.has_quorum = set(cluster.nodes), False
    await cluster.interrupt_upload()
    cluster.silent_names, cluster.nodes[holder].replica.has_quorum = set(), True
    await cluster.advance_clock(2)
    assert await cluster.find_offset(name) == HELD_LENGTH


async def test_range_that_overtakes_the_report_asks_every_node(tmp_path, monkeypatch):
    cluster = Cluster(tmp_path, monkeypatch, 13)
    await cluster.advance_clock(40)
    monkeypatch.setattr(PartialIndex, "report_key", lambda *_: None)
    await cluster.interrupt_upload()
    assert await cluster.find_offset(cluster.list_other_nodes()[1], HELD_LENGTH) == HELD_LENGTH
