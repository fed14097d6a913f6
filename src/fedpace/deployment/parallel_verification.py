"""Verifies a history with one process per core. Each replays ranges of consecutive seals.

A range starts from a seal's snapshot, which the previous range compares with its own replay.
"""

import asyncio
import math
import multiprocessing
import signal
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from concurrent.futures.process import BrokenProcessPool
from itertools import pairwise
from pathlib import Path

import msgspec
import psutil
from threadpoolctl import threadpool_limits

from fedpace.deployment.sources import open_history
from fedpace.errors import FedpaceError
from fedpace.history.reader import History, HistorySource
from fedpace.history.verification import VerificationReport, find_replay_start, verify_range
from fedpace.ledger.records import Seal
from fedpace.runtime.allocator import configure_allocator
from fedpace.runtime.cores import get_core_count

# Every range reads two snapshots. With fewer ranges, the slowest one would leave cores idle.
_RANGES_PER_PROCESS = 16
# A process holds the reads ahead of its replay, and at the end of a range two states.
_PROCESS_BYTES = 400 << 20
_SNAPSHOT_COPY_COUNT = 3


async def verify_in_parallel(
    directory: Path,
    *,
    from_version: int,
    process_count: int | None,
    on_progress: Callable[[int, int], None],
) -> VerificationReport:
    """Raise the error of the first range that fails.

    `on_progress` receives the version up to which all is verified, and the last version.
    """
    async with open_history(directory) as source:
        history, first_seal = source.history, await find_replay_start(source, from_version)
        process_count = process_count or _choose_process_count(history)
        seals = await _choose_boundaries(source, first_seal, _RANGES_PER_PROCESS * process_count)
        if process_count == 1 or len(seals) == 1:
            return await verify_range(
                source,
                first_seal,
                None,
                lambda item: on_progress(item.last_version, history.version),
            )
    earlier_children = set(multiprocessing.active_children())
    context, loop = multiprocessing.get_context("spawn"), asyncio.get_running_loop()
    sealed_history = msgspec.structs.replace(history, records=[])
    ranges = [*((sealed_history, *pair) for pair in pairwise(seals)), (history, seals[-1], None)]
    total = VerificationReport(first_seal.version, first_seal.version)
    with ProcessPoolExecutor(process_count, context, _prepare_process) as executor:
        futures = [loop.run_in_executor(executor, _run_range, directory, *item) for item in ranges]
        try:
            for future in futures:
                total.add_range(await future)
                on_progress(total.last_version, history.version)
        except BaseException as error:
            for process in set(multiprocessing.active_children()) - earlier_children:
                process.terminate()
            await asyncio.gather(*futures, return_exceptions=True)
            if isinstance(error, BrokenProcessPool):
                raise FedpaceError(
                    f"one of process_count={process_count} processes was killed, perhaps for lack "
                    "of memory; lower --processes"
                ) from error
            raise
    return total


def _choose_process_count(history: History) -> int:
    seal = history.seals[-1]
    extents = seal.get_extents() if isinstance(seal, Seal) else []
    process_bytes = _PROCESS_BYTES + _SNAPSHOT_COPY_COUNT * sum(item.length for item in extents)
    return max(1, min(get_core_count(), psutil.virtual_memory().available // process_bytes))


async def _choose_boundaries(source: HistorySource, first_seal: Seal, count: int) -> list[Seal]:
    """Return `first_seal` and at most `count` later seals, evenly spaced."""
    index, seals, position = source.open_seal_index(), [first_seal], 0
    stride = math.ceil(await index.count_seals_after(first_seal.sequence) / count)
    async for seal in index.iterate_seals_after(first_seal.sequence):
        position += 1
        if position % stride == 0:
            seals.append(seal)
    return seals


def _prepare_process() -> None:
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # The parent ends its children.
    configure_allocator()
    threadpool_limits(1)


def _run_range(
    directory: Path, history: History, seal: Seal, last_seal: Seal | None
) -> VerificationReport:
    async def verify_source() -> VerificationReport:
        async with open_history(directory, history) as source:
            return await verify_range(source, seal, last_seal)

    return asyncio.run(verify_source())
