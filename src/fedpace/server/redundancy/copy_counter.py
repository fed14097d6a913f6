"""Keeps the publisher's count of copies current while any node is down or restoring copies."""

import asyncio
import time
from contextlib import suppress
from typing import NoReturn

from fedpace.errors import FedpaceError
from fedpace.extents.store import ExtentStore
from fedpace.ledger.absences import can_log_absences
from fedpace.maintenance.copy_counts import UnsealedSpans, count_copies
from fedpace.server.replica.heartbeats import HeartbeatMonitor
from fedpace.server.replica.replica import Replica

_POLL_SECONDS = 0.5
# A count visits every seal, so a long history is counted less often.
_INTERVAL_SECONDS = 2.0
_INTERVAL_SECONDS_PER_SEAL = 0.02


async def run_copy_counter(
    replica: Replica, store: ExtentStore, monitor: HeartbeatMonitor
) -> NoReturn:
    due_time, counted_names, unsealed_spans = 0.0, set[str](), UnsealedSpans()
    while True:
        await asyncio.sleep(_POLL_SECONDS)
        state = replica.state
        names = {name for name in state.members if not monitor.has_all_copies(name)}
        # Release 0.3.0 cannot report its ranges, and would seem to have no copies.
        if not (
            names and state.publisher == replica.node_name and can_log_absences(state.metadata)
        ):
            store.status.copy_counts, due_time = None, 0.0
        elif time.monotonic() >= due_time or names != counted_names:
            with suppress(FedpaceError):  # Without a quorum, the last count stays.
                store.status.copy_counts = await count_copies(
                    store, replica, monitor.is_reachable, unsealed_spans
                )
            seal_count = sum(entry.seal_count for entry in state.seals)
            due_time = (
                time.monotonic() + _INTERVAL_SECONDS + _INTERVAL_SECONDS_PER_SEAL * seal_count
            )
            counted_names = names
