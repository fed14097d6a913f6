"""The periodic release of memory."""

import asyncio
import gc
import weakref
from pathlib import Path

from fedpace.runtime import allocator
from tests.support.processes import list_children
from tests.support.waiting import wait_until_async


class Cycle:
    def __init__(self):
        self.reference = self


async def test_old_cycle_is_freed_without_automatic_collection(monkeypatch):
    monkeypatch.setattr(allocator, "_RELEASE_INTERVAL_SECONDS", 0.01)
    cycle = Cycle()
    reference = weakref.ref(cycle)
    gc.collect()  # This moves it to the oldest generation.
    del cycle
    gc.disable()
    task = asyncio.create_task(allocator.release_memory_periodically())
    try:
        await wait_until_async(lambda: reference() is None)
    finally:
        task.cancel()
        gc.enable()


def test_node_processes_use_no_huge_pages(start_cluster):
    cluster = start_cluster()
    for process in (cluster.processes["node1"], *list_children(cluster)):
        assert "THP_enabled:\t1" not in Path(f"/proc/{process.pid}/status").read_text()
