"""Which holder a node reads from, and how many lookups it sends at a time."""

import asyncio
import itertools
import os
from collections import Counter
from types import SimpleNamespace

import pytest

from fedpace.extents import holder_latencies, reader
from fedpace.extents.holder_latencies import HolderLatencies
from tests.support.waiting import wait_until_async

_DATA = os.urandom(10_000)


@pytest.fixture
def clock(monkeypatch):
    """Only a test advances it, so no read is hedged and the machine's load changes no latency."""
    virtual_clock = SimpleNamespace(now=1.0)
    for module in (holder_latencies, reader):
        monkeypatch.setattr(module, "time", SimpleNamespace(monotonic=lambda: virtual_clock.now))
    return virtual_clock


def record_peer_reads(store, monkeypatch, clock, round_trip_seconds):
    """Return the list that receives the name of each peer that `store` reads from."""
    read_range, names = store.locations.peers.read_range, []

    async def read_with_delay(member, *arguments):
        names.append(member.name)
        clock.now += round_trip_seconds.get(member.name, 0.001)
        return await read_range(member, *arguments)

    monkeypatch.setattr(store.locations.peers, "read_range", read_with_delay)
    return names


@pytest.mark.parametrize("kind", ["ledger", "model"])
async def test_node_reads_from_the_holder_in_its_failure_domain(
    start_stores, monkeypatch, clock, kind
):
    cluster = await start_stores(6, domains="abcabc")
    extent = await cluster.append_to_all_holders("node1", kind, [_DATA])
    names = record_peer_reads(cluster["node6"], monkeypatch, clock, {})
    assert await cluster["node6"].read(extent) == _DATA
    assert names == ["node3"]
    cluster.corrupt_copy("node3", extent)
    assert await cluster["node6"].read(extent) == _DATA
    assert names == ["node3", "node3", "node1"]


async def test_node_without_a_domain_finds_the_nearest_holder(start_stores, monkeypatch, clock):
    cluster, round_trip_seconds = await start_stores(4), {}
    extent = await cluster.append_to_all_holders("node1", "ledger", [_DATA])
    names = record_peer_reads(cluster["node4"], monkeypatch, clock, round_trip_seconds)
    for _ in range(20):
        assert await cluster["node4"].read(extent) == _DATA
    assert names == ["node1"] * 20
    round_trip_seconds.update(node1=0.08, node2=0.08)
    for _ in range(100):
        assert await cluster["node4"].read(extent) == _DATA
    assert names[30:] == ["node3"] * 90


def test_near_holder_with_a_slow_first_read_is_measured_again(clock):
    latencies, counts = HolderLatencies(), Counter()
    durations = {
        "near": itertools.chain([0.5], itertools.repeat(0.001)),
        "far": itertools.repeat(0.08),
    }
    for _ in range(100):
        name = latencies.sort_holders(["far", "near"])[0]
        latencies.record_duration(name, next(durations[name]))
        counts[name] += 1
    assert counts == {"far": 32, "near": 68}


def test_equally_distant_holders_get_only_probes(clock):
    """Concurrent reads would otherwise open their connections to each holder in turn."""
    latencies, names = HolderLatencies(), ["writer", "second", "third"]
    latencies.record_duration("writer", 0.09)
    latencies.record_duration("second", 0.08)
    counts = Counter(latencies.sort_holders(names)[0] for _ in range(64))
    assert counts == {"writer": 60, "second": 2, "third": 2}


def test_holder_is_preferred_again_once_its_samples_have_expired(clock):
    latencies = HolderLatencies()
    latencies.record_duration("writer", 0.5)
    assert latencies.sort_holders(["writer", "other"]) == ["other", "writer"]
    clock.now += 61
    assert latencies.sort_holders(["writer", "other"]) == ["writer", "other"]


async def test_lookups_share_a_round_trip_and_wait_behind_no_bulk_read(start_stores, clock):
    cluster = await start_stores(4)
    payload, bucket = [
        await cluster.append_to_all_holders("node1", kind, [_DATA])
        for kind in ("payload", "ledger")
    ]
    cluster.pause_node("node1")
    reads = asyncio.gather(*map(cluster["node4"].read, [payload] * 100 + [bucket] * 100))
    await wait_until_async(lambda: cluster.nodes["node1"].server.waiting_count == 8 + 64)
    cluster.resume_node("node1")
    assert await reads == [_DATA] * 200


async def test_lookup_is_hedged_late_while_its_peer_answers_others(
    start_stores, monkeypatch, clock
):
    cluster = await start_stores(6, domains="abcabc")
    stalled, other = [
        await cluster.append_to_all_holders("node1", "ledger", [_DATA]) for _ in range(2)
    ]
    store, stalled_names = cluster["node4"], []
    read_range = store.locations.peers.read_range

    async def stall_first_read(member, extent, *arguments):
        if extent == stalled:
            stalled_names.append(member.name)
            if member.name == "node1":
                await asyncio.Event().wait()
        return await read_range(member, extent, *arguments)

    monkeypatch.setattr(store.locations.peers, "read_range", stall_first_read)
    read = asyncio.create_task(store.read(stalled))
    await wait_until_async(lambda: stalled_names)
    for _ in range(5):
        clock.now += 0.2
        assert await store.read(other) == _DATA
    await asyncio.sleep(2 * reader.HEDGE_SECONDS)
    assert stalled_names == ["node1"]
    for _ in range(3):
        clock.now += 0.2
        assert await store.read(other) == _DATA
    assert await read == _DATA


async def test_near_holder_is_preferred_again_once_it_answers(start_stores, clock):
    cluster = await start_stores(6, domains="abcabc")
    extent = await cluster.append_to_all_holders("node1", "ledger", [_DATA])
    near, distant = cluster.nodes["node1"].server, cluster.nodes["node2"].server
    for name in ("node1", "node2"):
        cluster.pause_node(name)
    read = asyncio.create_task(cluster["node4"].read(extent))
    await wait_until_async(lambda: near.waiting_count)
    clock.now += 1
    await wait_until_async(lambda: distant.waiting_count)
    cluster.resume_node("node1")
    assert await read == _DATA
    assert cluster["node4"]._reader._list_sources(extent, is_repair=False)[0] == "node1"
