"""Starts this node's ledger time, and logs how the wall clock relates to it.

The publisher logs a reading at intervals, and at once after a step of its wall clock. Any node logs
one at a start after downtime, before it serves. `fedpace.ledger.clock` interprets the readings.
"""

import asyncio
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from typing import NamedTuple, NoReturn

import structlog

from fedpace.errors import UnavailableError
from fedpace.ledger.clock import SKEW_SECONDS
from fedpace.ledger.machine import get_rules
from fedpace.ledger.records import ClockRecord, Record
from fedpace.runtime.retries import retry_until_available
from fedpace.server.replica.replica import RETRY_SECONDS, Replica

_POLL_SECONDS = 0.25
_MEASUREMENT_INTERVAL_SECONDS = 30.0

_logger = structlog.get_logger()


class ClockMeasurement(NamedTuple):
    wall_seconds: float
    ledger_seconds: float | None = None  # The latest of the other voters, if one runs.


class ClockMonitor:
    """Call `start_clock` before the node's StartRecord, and `log_start` before it serves."""

    def __init__(
        self, replica: Replica, measure_clocks: Callable[[], Awaitable[ClockMeasurement]]
    ) -> None:
        self._replica, self._measure_clocks = replica, measure_clocks
        replica.clock.resume_from(replica.state.metadata, time.time())  # For an upgrade's event.
        self._follows_downtime = False
        # At the last measurement: the ledger clock's time and offset, and the local wall clock's
        # offset from the ledger clock.
        self._measured_seconds = self._clock_offset_seconds = self._wall_offset_seconds = 0.0

    async def start_clock(self) -> None:
        measurement = await retry_until_available(
            self._measure_clocks,
            RETRY_SECONDS,
            lambda error: _logger.warning("waiting for a clock", cause=str(error)),
        )
        state, clock = self._replica.state, self._replica.clock
        clock.resume_from(state.metadata, measurement.wall_seconds)
        self._follows_downtime = measurement.ledger_seconds is None
        if measurement.ledger_seconds is not None:
            clock.advance_to(measurement.ledger_seconds)
        elif state.metadata.clock.reading is None and not state.updates.next_number:
            clock.advance_to(measurement.wall_seconds)  # No data exists that this could age.
        self._remember_clocks()
        history, reading = state.metadata.clock, clock.create_reading(measurement.wall_seconds)
        # The StartRecord's event would otherwise precede the downtime, and show at the shutdown.
        if self._follows_downtime and history.reading and history.is_offset_changed(reading):
            await retry_until_available(self.check_clocks, RETRY_SECONDS)

    async def log_start(self) -> None:
        if self._follows_downtime:
            await retry_until_available(self.check_clocks, RETRY_SECONDS)
        self._follows_downtime = False

    async def run(self) -> NoReturn:
        while True:
            await asyncio.sleep(_POLL_SECONDS)
            if self._is_check_due():
                with suppress(UnavailableError):
                    await self.check_clocks()

    async def check_clocks(self) -> None:
        """Catch up with the other voters' ledger time, and log the records that are due."""
        replica, measurement = self._replica, await self._measure_clocks()
        if measurement.ledger_seconds is not None:
            replica.clock.advance_to(measurement.ledger_seconds)
        reading = replica.clock.create_reading(
            measurement.wall_seconds, follows_downtime=self._follows_downtime
        )
        records = list[Record]()
        lag_seconds = replica.clock.offset_seconds - self._clock_offset_seconds
        if lag_seconds > SKEW_SECONDS:
            rules = get_rules(replica.state.metadata)
            records += rules.build_lag_records(reading, self._measured_seconds, lag_seconds)
        for record in [*records, *self._build_due_records(reading)]:
            await replica.commit_record(record)
        self._remember_clocks()

    def _build_due_records(self, reading: ClockRecord) -> list[Record]:
        metadata = self._replica.state.metadata
        if self._follows_downtime or metadata.publisher in (None, self._replica.node_name):
            return get_rules(metadata).build_clock_records(metadata, reading)
        return []

    def _is_check_due(self) -> bool:
        clock, history = self._replica.clock, self._replica.state.metadata.clock
        now_seconds = clock.get_time()
        return (
            now_seconds >= self._measured_seconds + _MEASUREMENT_INTERVAL_SECONDS
            or abs(time.time() - now_seconds - self._wall_offset_seconds) > SKEW_SECONDS
            or bool(
                self._build_due_records(clock.create_reading(now_seconds + history.offset_seconds))
            )
        )

    def _remember_clocks(self) -> None:
        clock = self._replica.clock
        self._measured_seconds, self._clock_offset_seconds = clock.get_time(), clock.offset_seconds
        self._wall_offset_seconds = time.time() - self._measured_seconds
