"""Verifies a history with one process per core. Each replays ranges of consecutive seals.

A range starts from a seal's snapshot, which the previous range compares with its own replay.
"""

import asyncio
import math
from collections.abc import Callable, Sequence
from contextlib import ExitStack
from itertools import pairwise
from multiprocessing.connection import Connection
from pathlib import Path

import msgspec
import psutil
from threadpoolctl import threadpool_limits

from fedpace.deployment.sources import open_history
from fedpace.errors import CorruptionError, FedpaceError, UnavailableError
from fedpace.history.export import is_export
from fedpace.history.export_contents import (
    check_current_models,
    check_export,
    read_importable_state,
)
from fedpace.history.reader import History, HistorySource
from fedpace.history.verification import VerificationReport, find_replay_start, verify_range
from fedpace.ledger.records import Seal
from fedpace.ledger.seal_pages import get_last_seal
from fedpace.ledger.snapshot import decode_snapshot_metadata
from fedpace.runtime.allocator import configure_allocator
from fedpace.runtime.child_process import ChildExitedError, ChildProcess, serve_calls, start_process
from fedpace.runtime.cores import get_core_count

# Every range reads two snapshots. With fewer ranges, the slowest one would leave cores idle.
_RANGES_PER_PROCESS = 16
# From a running installation, a range also costs ten requests in sequence. A process therefore gets
# several only if each has this much work, in bytes of float32 updates: about a second.
_RANGE_BYTES = 1 << 30
_MINIMUM_UPDATE_BYTES = 32 << 10
_UPDATES_PER_STEP = 100  # The work of one version's step, in updates.
# A process holds the reads ahead of its replay, and at the end of a range two states.
_PROCESS_BYTES = 400 << 20
_SNAPSHOT_COPY_COUNT = 3


async def verify_in_parallel(
    directory: Path,
    *,
    from_version: int,
    process_count: int | None,
    on_progress: Callable[[int, int], None],
    allowed_policies: Sequence[str] = (),
) -> VerificationReport:
    """Raise the error of the first range that fails, or start again if pruning caused it.

    `on_progress` receives the version up to which all is verified, and the last version.
    """
    configure_allocator()

    async def verify_retained_history(source: HistorySource) -> VerificationReport:
        while True:
            try:
                return await _verify_source(
                    directory, source, from_version, process_count, on_progress, allowed_policies
                )
            except (CorruptionError, UnavailableError):
                if (remainder := await source.follow_pruning()) is None:
                    raise
                source = remainder

    async with open_history(directory, purpose="verify") as source:
        report = await source.retry_after_pruning(verify_retained_history)
        if is_export(directory):  # An import also reads extents that no replay needs.
            state = await read_importable_state(source)
            await check_current_models(source, [state.inference.extent])
            await check_export(source, state, allow_missing=from_version > 0)
        return report


async def _verify_source(
    directory: Path,
    source: HistorySource,
    from_version: int,
    process_count: int | None,
    on_progress: Callable[[int, int], None],
    allowed_policies: Sequence[str] = (),
) -> VerificationReport:
    history, first_seal = source.history, await find_replay_start(source, from_version)
    process_count = process_count or _choose_process_count(history)
    range_count = _RANGES_PER_PROCESS * process_count
    if not is_export(directory):
        work_bytes = await _estimate_work_bytes(source, first_seal)
        range_count = min(max(work_bytes // _RANGE_BYTES, process_count), range_count)
    seals = await _choose_boundaries(source, first_seal, range_count)
    if process_count == 1 or len(seals) == 1:
        return await verify_range(
            source,
            first_seal,
            None,
            lambda item: on_progress(item.last_version, history.version),
            allowed_policies,
        )
    sealed_history = msgspec.structs.replace(history, records=[])
    ranges = [*((sealed_history, *pair) for pair in pairwise(seals)), (history, seals[-1], None)]
    total = VerificationReport(first_seal.version, first_seal.version)
    idle_processes: asyncio.Queue[ChildProcess] = asyncio.Queue()

    async def run_range(*arguments: object) -> VerificationReport:
        process = await idle_processes.get()
        try:
            report: VerificationReport = await process.call(directory, *arguments, allowed_policies)
        finally:
            idle_processes.put_nowait(process)
        return report

    with ExitStack() as stack:
        for _ in range(min(process_count, len(ranges))):
            process = start_process("fedpace-verify", _serve_ranges)
            stack.callback(process.close)
            idle_processes.put_nowait(process)
        tasks = [asyncio.create_task(run_range(*item)) for item in ranges]
        try:
            for task in tasks:
                total.add_range(await task)
                on_progress(total.last_version, history.version)
        except ChildExitedError as error:
            raise FedpaceError(f"{error}; if memory ran out, lower --processes") from error
        finally:
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)
    return total


def _choose_process_count(history: History) -> int:
    seal = history.seals[-1]
    extents = seal.get_extents() if isinstance(seal, Seal) else []
    process_bytes = _PROCESS_BYTES + _SNAPSHOT_COPY_COUNT * sum(item.length for item in extents)
    return max(1, min(get_core_count(), psutil.virtual_memory().available // process_bytes))


async def _estimate_work_bytes(source: HistorySource, first_seal: Seal) -> int:
    last_seal = get_last_seal(source.history.seals)
    metadata = decode_snapshot_metadata(await source.read_extent(first_seal.snapshot_metadata))
    update_count = last_seal.update_count - first_seal.update_count
    update_count += _UPDATES_PER_STEP * (last_seal.version - first_seal.version)
    return update_count * max(4 * metadata.schema.size, _MINIMUM_UPDATE_BYTES)


async def _choose_boundaries(source: HistorySource, first_seal: Seal, count: int) -> list[Seal]:
    """Return `first_seal` and at most `count` later seals, evenly spaced."""
    index, seals, position = source.open_seal_index(), [first_seal], 0
    stride = math.ceil(await index.count_seals_after(first_seal.sequence) / count)
    async for seal in index.iterate_seals_after(first_seal.sequence):
        position += 1
        if position % stride == 0:
            seals.append(seal)
    return seals


def _serve_ranges(connection: Connection) -> None:
    configure_allocator()
    with threadpool_limits(1):
        serve_calls(connection, _run_range)


def _run_range(
    directory: Path,
    history: History,
    seal: Seal,
    last_seal: Seal | None,
    allowed_policies: Sequence[str],
) -> VerificationReport:
    async def verify_source() -> VerificationReport:
        async with open_history(directory, history) as source:
            return await verify_range(source, seal, last_seal, None, allowed_policies)

    return asyncio.run(verify_source())
