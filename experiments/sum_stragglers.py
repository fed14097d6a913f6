"""Times the sums of a 24-node cluster on a virtual clock, with slow machines and uneven links.

    python -m experiments.sum_stragglers

The real scheduler and tree run against a model that was fitted by eye to separate machines: a sum
takes 0.1 s plus its bytes at 600 MB/s, and a transfer of totals has a median of 0.25 s and a long
tail. See journal/sum-tree.md.
"""

import asyncio
import itertools
import random
import selectors
import statistics
import time
from functools import partial

import numpy as np
import structlog

from fedpace.aggregation.segments import SegmentTask
from fedpace.ledger.records import Extent
from fedpace.server.publication import sum_scheduler, sum_tree

NAMES = [f"node{index}" for index in range(23)]
PUBLISHER, OTHER_STEP_SECONDS, PAYLOAD_BYTES = NAMES[0], 0.8, 100_000


class VirtualSelector(selectors.SelectSelector):
    now = 0.0

    def select(self, timeout=None):
        VirtualSelector.now += max(timeout, 1e-6)
        return []


async def run_steps(seed, rate):
    """Return the duration of each step's sums. A longer step makes the next one larger."""
    generator = random.Random(seed)
    factors = {name: generator.lognormvariate(0, 0.5) for name in NAMES} | {PUBLISHER: 0.8}

    async def transfer_totals(sender, receiver):
        if sender != receiver:
            median_seconds = 0.25 * factors[sender] * factors[receiver]
            await asyncio.sleep(median_seconds * generator.lognormvariate(0, 0.9))

    async def sum_on_node(receiver, name, share, timeout_seconds):
        seconds = 0.1 + sum(task.extent.length for task in share) / 600e6
        await asyncio.sleep(seconds * max(factors[name], 1) * generator.lognormvariate(0, 0.3))
        await transfer_totals(name, receiver)
        return np.array([len(share)]), []

    async def call_group(request, timeout_seconds):
        name = PUBLISHER if PUBLISHER in request.shares else next(iter(request.shares))
        reply = await sum_tree.sum_group(partial(sum_on_node, name), request)
        await transfer_totals(name, PUBLISHER)
        return reply

    scheduler = sum_scheduler.SumScheduler(
        lambda extent: list(extent.holders), partial(sum_on_node, PUBLISHER), PUBLISHER
    )
    durations = [1.0]
    for _ in range(40):
        length = round(rate * (durations[-1] + OTHER_STEP_SECONDS) * PAYLOAD_BYTES / 230)
        holders = (tuple((NAMES * 2)[index % 23 :][:3]) for index in range(230))
        extents = (Extent("payload", 0, length, 0, names) for names in holders)
        tasks = [SegmentTask(index, item, [], [], [], []) for index, item in enumerate(extents)]
        totals, start_time = np.zeros(1, np.int64), time.monotonic()
        tasks = await sum_tree.add_group_totals(scheduler, call_group, tasks, totals)
        assert not await scheduler.add_totals(tasks, totals)
        assert totals[0] == 230
        durations.append(time.monotonic() - start_time)
    return durations[1:]


def main():
    time.monotonic = lambda: VirtualSelector.now
    structlog.configure(logger_factory=structlog.ReturnLoggerFactory())
    select_holders = sum_scheduler.select_holders
    variants = {
        "tree": (8, 99, select_holders),
        "direct": (99, 99, select_holders),
        "direct, early hedges": (99, 8, lambda *_: set()),
        "direct, early hedges, selection": (99, 8, select_holders),
    }
    for rate, (name, variant) in itertools.product((7_000, 20_000), variants.items()):
        sum_tree.MINIMUM_HOLDER_COUNT, sum_scheduler._LARGE_STEP_HOLDER_COUNT = variant[:2]
        sum_scheduler.select_holders = variant[2]
        loop = asyncio.SelectorEventLoop(VirtualSelector())
        seconds = [x for seed in range(8) for x in loop.run_until_complete(run_steps(seed, rate))]
        p90 = statistics.quantiles(seconds, n=10)[-1]
        print(f"{rate=}, {name}: mean={statistics.mean(seconds):.2f} {p90=:.2f}")


if __name__ == "__main__":
    main()
