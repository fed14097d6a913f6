"""Starts ledger time from evidence, and follows the wall clock only once that has stayed ahead.

Ledger time never decreases, so a start with the clock ahead would move it for good, reset the data
caps and age every payload. Within one boot, the kernel measures the time since the node last ran.
After a reboot nothing does, so the node resumes at its last known time. If the wall clock then
keeps its lead for an hour, ledger time jumps to it. The lag and the jump are logged for erasure.
A suspension stops the monotonic clock. If the kernel has measured it, ledger time follows at once.
"""

import asyncio
import math
import os
import time
import zlib
from collections.abc import Awaitable, Callable
from contextlib import suppress
from pathlib import Path
from typing import NoReturn

import msgspec
import structlog

from fedpace.errors import UnavailableError
from fedpace.ledger.clock_jumps import (
    PROBATION_SECONDS,
    TOLERANCE_SECONDS,
    has_open_lag,
    starts_in_period,
)
from fedpace.ledger.erasure_clock import get_erasure_interval
from fedpace.ledger.records import ClockJumpRecord, ClockLagRecord
from fedpace.runtime.durability import replace_file
from fedpace.runtime.retries import retry_until_available
from fedpace.server.replica.replica import RETRY_SECONDS, Replica

_BOOT_ID_PATH = Path("/proc/sys/kernel/random/boot_id")
_SKEW_SECONDS = 5.0  # A wall clock that leads by less is followed at once.
_POLL_SECONDS = 30.0
_STEP_POLL_SECONDS = 0.25

_logger = structlog.get_logger()


class _Reading(msgspec.Struct):
    """Ledger time and the kernel's clock at one instant."""

    time_seconds: float
    boot_id: str
    uptime_seconds: float
    unchecked_since_seconds: float | None = None  # Ledger time, if the wall clock is behind.
    checksum: int = -1

    def compute_checksum(self) -> int:
        """A damaged `boot_id` needs none, since it only looks like a reboot."""
        values = self.time_seconds, self.uptime_seconds, self.unchecked_since_seconds
        return zlib.crc32(msgspec.json.encode(values))


class Timekeeper:
    """Call `start_clock` before the node's first append, then keep `run` running."""

    def __init__(
        self, replica: Replica, path: Path, measure_wall_time: Callable[[], Awaitable[float]]
    ) -> None:
        self._replica, self._path, self._measure_wall_time = replica, path, measure_wall_time
        self._checked_seconds = 0.0
        self._logged_lag_seconds = 0.0
        self._wall_offset_seconds = _read_wall_offset()  # At the last check.
        # Once the clocks have agreed, no jump of the wall clock moves a running node.
        self._has_agreed = False
        self._probation_start_time = time.monotonic()
        # The maximum of ledger time minus the time since the boot, which includes suspensions.
        self._boot_time_seconds = -math.inf

    async def start_clock(
        self, measure_ledger_time: Callable[[], Awaitable[float]] | None = None
    ) -> None:
        wall_seconds = await retry_until_available(
            self._measure_wall_time,
            RETRY_SECONDS,
            lambda error: _logger.warning("waiting for a clock", cause=str(error)),
        )
        state, clock, reading = self._replica.state, self._replica.clock, self._load_reading()
        known_seconds, tolerance_seconds = state.metadata.get_latest_time(), TOLERANCE_SECONDS
        latest_seconds = known_seconds
        if reading is None:  # The erasure clock trails by up to one interval.
            tolerance_seconds += get_erasure_interval(state.settings.retention)
        else:
            boot_id, uptime_seconds = _read_boot_clock()
            if boot_id and boot_id == reading.boot_id:
                reading.time_seconds += uptime_seconds - reading.uptime_seconds
                tolerance_seconds = _SKEW_SECONDS
            known_seconds = max(known_seconds, reading.time_seconds)
        if measure_ledger_time is not None and wall_seconds > known_seconds + tolerance_seconds:
            known_seconds = max(known_seconds, await measure_ledger_time())  # It may just be idle.
        if wall_seconds < known_seconds - TOLERANCE_SECONDS and state.updates.next_number:
            clock.set_time(known_seconds)
        # An earlier format cannot log a lag, so erasure would take new data for old.
        elif wall_seconds <= known_seconds + tolerance_seconds or state.format_version < 3:
            clock.set_time(max(wall_seconds, latest_seconds))
        else:
            clock.set_time(known_seconds)
            if not os.path.exists(self._path) and not has_open_lag(state.metadata.clock_lags):
                # Nothing tells for how long the ledger was idle.
                await retry_until_available(lambda: self._jump_to(wall_seconds), RETRY_SECONDS)
        self._measure_kernel_time()
        self._checked_seconds = clock.get_time()
        if reading is not None and reading.unchecked_since_seconds is not None:
            self._checked_seconds = min(self._checked_seconds, reading.unchecked_since_seconds)
        await retry_until_available(self._check_wall_clock, RETRY_SECONDS)
        if not self._has_agreed:
            _logger.warning("the wall clock is not used", lag_seconds=round(clock.lag_seconds))
        await self._save_reading()

    async def run(self) -> NoReturn:
        while True:
            await self._wait_for_check()
            with suppress(UnavailableError):
                await self._replica.run_read_barrier()  # Missed records advance the clock.
                wall_seconds = await self._check_wall_clock()
                if await self._add_suspended_time(wall_seconds):
                    wall_seconds = await self._check_wall_clock()
                is_stable = time.monotonic() >= self._probation_start_time + PROBATION_SECONDS
                if is_stable and self._replica.clock.lag_seconds > 0:
                    await self._jump_to(wall_seconds)
                    await self._check_wall_clock()
            await self._save_reading()

    async def _wait_for_check(self) -> None:
        """Return early after a step of the wall clock, as at the end of a suspension."""
        deadline = time.monotonic() + _POLL_SECONDS
        while True:
            await asyncio.sleep(min(_POLL_SECONDS, _STEP_POLL_SECONDS))
            step_seconds = _read_wall_offset() - self._wall_offset_seconds
            if abs(step_seconds) > _SKEW_SECONDS or time.monotonic() >= deadline:
                return

    async def _check_wall_clock(self) -> float:
        """Log any change of the lag, and return the wall time."""
        wall_offset_seconds = _read_wall_offset()
        wall_seconds, clock = await self._measure_wall_time(), self._replica.clock
        lag_seconds = wall_seconds - (now_seconds := clock.get_time())
        if -TOLERANCE_SECONDS <= lag_seconds <= _SKEW_SECONDS:
            lag_seconds = clock.lag_seconds = 0.0
            self._has_agreed = True
        elif not self._has_agreed and abs(lag_seconds - clock.lag_seconds) > _SKEW_SECONDS:
            clock.lag_seconds, self._probation_start_time = lag_seconds, time.monotonic()
        if lag_seconds >= 0:  # A wall clock that is behind says nothing about the true lag.
            await self._log_lag(lag_seconds, wall_seconds, now_seconds)
            if self._measure_kernel_time() <= clock.get_time() + _SKEW_SECONDS:
                self._checked_seconds = now_seconds
        self._wall_offset_seconds = wall_offset_seconds
        return wall_seconds

    async def _log_lag(self, lag_seconds: float, wall_seconds: float, now_seconds: float) -> None:
        """Any node ends a lag, since the one that logged it may be down."""
        replica = self._replica
        if replica.state.format_version < 3:
            return
        if not lag_seconds:
            lags, true_seconds = replica.state.metadata.clock_lags, max(now_seconds, wall_seconds)
            period = replica.version_observer.verify_period(true_seconds, _SKEW_SECONDS)
            if has_open_lag(lags) or any(starts_in_period(lag, period) for lag in lags):
                await replica.commit_record(ClockLagRecord(now_seconds, 0.0, wall_seconds, period))
        elif abs(lag_seconds - self._logged_lag_seconds) > _SKEW_SECONDS:
            record = ClockLagRecord(
                self._checked_seconds,
                lag_seconds,
                wall_seconds,
                is_jump_pending=not self._has_agreed,
            )
            await replica.commit_record(record)
        else:
            return
        self._logged_lag_seconds = lag_seconds

    async def _add_suspended_time(self, wall_seconds: float) -> bool:
        """Follow the wall clock if the kernel's agrees with it. Return whether time has moved.

        The lag must be logged already. One record ends it and moves every node's clock.
        """
        replica, kernel_seconds = self._replica, self._measure_kernel_time()
        end_seconds = min(wall_seconds, kernel_seconds)
        if (
            not self._logged_lag_seconds
            or end_seconds <= replica.clock.get_time() + _SKEW_SECONDS
            or abs(wall_seconds - kernel_seconds) > TOLERANCE_SECONDS
        ):
            return False
        self._logged_lag_seconds = 0.0
        await replica.commit_record(ClockLagRecord(end_seconds, 0.0, wall_seconds))
        return True

    def _measure_kernel_time(self) -> float:
        """Return ledger time, plus the suspensions that it has not made up for."""
        now_seconds = self._replica.clock.get_time()
        _, uptime_seconds = _read_boot_clock()
        self._boot_time_seconds = max(self._boot_time_seconds, now_seconds - uptime_seconds)
        return self._boot_time_seconds + uptime_seconds

    async def _jump_to(self, end_seconds: float) -> None:
        state, clock = self._replica.state, self._replica.clock
        if state.format_version >= 3 and state.updates.next_number:
            await self._replica.commit_record(ClockJumpRecord(clock.get_time(), end_seconds))
        clock.advance_to(end_seconds)

    def _load_reading(self) -> _Reading | None:
        with suppress(OSError, msgspec.DecodeError, UnicodeError):
            reading = msgspec.json.decode(self._path.read_bytes(), type=_Reading)
            if reading.checksum == reading.compute_checksum():
                return reading
        return None

    async def _save_reading(self) -> None:
        time_seconds = self._replica.clock.get_time()
        reading = _Reading(time_seconds, *_read_boot_clock())
        if self._replica.clock.lag_seconds < 0:
            reading.unchecked_since_seconds = self._checked_seconds
        reading.checksum = reading.compute_checksum()
        with suppress(OSError):  # A node with a full disk must still run.
            await asyncio.to_thread(replace_file, self._path, msgspec.json.encode(reading))


def _read_boot_clock() -> tuple[str, float]:
    """Return the boot's identifier, which is empty except on Linux, and the time since the boot."""
    try:
        return _BOOT_ID_PATH.read_text().strip(), time.clock_gettime(time.CLOCK_BOOTTIME)
    except OSError:
        return "", 0.0


def _read_wall_offset() -> float:
    return time.time() - time.monotonic()
