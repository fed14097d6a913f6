"""Starts ledger time from evidence, and follows the wall clock only once that has stayed ahead.

Ledger time never decreases, so a start with the clock ahead would move it for good, reset the data
caps and age every payload. Within one boot, the kernel measures the time since the node last ran.
After a reboot nothing does, so the node resumes at its last known time. If the wall clock then
keeps its lead for an hour, ledger time jumps to it, by a record that erasure takes into account.
"""

import asyncio
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from pathlib import Path
from typing import NoReturn

import msgspec
import structlog

from fedpace.errors import UnavailableError
from fedpace.ledger.records import ClockJumpRecord
from fedpace.runtime.durability import replace_file
from fedpace.runtime.retries import retry_until_available
from fedpace.server.replica.replica import RETRY_SECONDS, Replica

_BOOT_ID_PATH = Path("/proc/sys/kernel/random/boot_id")
_SKEW_SECONDS = 5.0  # A wall clock that leads by less is followed at once.
_REBOOT_SECONDS = 900.0  # The same after a reboot, and for a wall clock that trails.
_PROBATION_SECONDS = 3600.0
_POLL_SECONDS = 30.0

_logger = structlog.get_logger()


class _Reading(msgspec.Struct):
    """Ledger time and the kernel's clock at one instant."""

    time_seconds: float
    boot_id: str
    uptime_seconds: float
    lag_start_seconds: float | None  # The ledger time since which the wall clock has disagreed.


class Timekeeper:
    """Call `start_clock` before the node's first append, then keep `run` running."""

    def __init__(
        self, replica: Replica, path: Path, measure_wall_time: Callable[[], Awaitable[float]]
    ) -> None:
        self._replica, self._path, self._measure_wall_time = replica, path, measure_wall_time
        self._lag_start_seconds: float | None = None
        self._probation_start_time = time.monotonic()

    async def start_clock(self) -> None:
        wall_seconds = await retry_until_available(
            self._measure_wall_time,
            RETRY_SECONDS,
            lambda error: _logger.warning("waiting for a clock", cause=str(error)),
        )
        state, clock, reading = self._replica.state, self._replica.clock, self._load_reading()
        known_seconds, tolerance_seconds = state.time_seconds, _REBOOT_SECONDS
        if reading is not None:
            boot_id, uptime_seconds = _read_boot_clock()
            if boot_id and boot_id == reading.boot_id:
                reading.time_seconds += uptime_seconds - reading.uptime_seconds
                tolerance_seconds = _SKEW_SECONDS
            known_seconds = max(known_seconds, reading.time_seconds)
            self._lag_start_seconds = reading.lag_start_seconds
        if wall_seconds > known_seconds + tolerance_seconds:
            clock.set_time(known_seconds)
            if reading is None:  # A first start: nothing tells for how long the ledger was idle.
                await retry_until_available(
                    lambda: self._jump_to(wall_seconds, known_seconds), RETRY_SECONDS
                )
                wall_seconds = clock.get_time()
        else:
            clock.set_time(max(wall_seconds, state.time_seconds))
        self._observe_wall_time(wall_seconds)
        if self._lag_start_seconds is not None:
            _logger.warning("the wall clock is not used", lag_seconds=round(clock.lag_seconds))
        await self._save_reading()

    async def run(self) -> NoReturn:
        while True:
            await asyncio.sleep(_POLL_SECONDS)
            with suppress(UnavailableError):
                await self._follow_wall_clock()
            await self._save_reading()

    async def _follow_wall_clock(self) -> None:
        """Once the clocks agree, no later jump of the wall clock matters to a running node."""
        if (lag_start_seconds := self._lag_start_seconds) is None:
            return
        self._observe_wall_time(wall_seconds := await self._measure_wall_time())
        is_stable = time.monotonic() >= self._probation_start_time + _PROBATION_SECONDS
        if is_stable and self._replica.clock.lag_seconds > 0:
            await self._jump_to(wall_seconds, lag_start_seconds)
            self._observe_wall_time(await self._measure_wall_time())

    def _observe_wall_time(self, wall_seconds: float) -> None:
        clock = self._replica.clock
        lag_seconds = wall_seconds - (now_seconds := clock.get_time())
        if -_REBOOT_SECONDS <= lag_seconds <= _SKEW_SECONDS:
            clock.lag_seconds, self._lag_start_seconds = 0.0, None
            return
        if self._lag_start_seconds is None:
            self._lag_start_seconds = now_seconds
        if abs(lag_seconds - clock.lag_seconds) > _SKEW_SECONDS:
            clock.lag_seconds, self._probation_start_time = lag_seconds, time.monotonic()

    async def _jump_to(self, end_seconds: float, lag_start_seconds: float) -> None:
        state, clock = self._replica.state, self._replica.clock
        if state.format_version >= 3 and state.updates.next_number:
            record = ClockJumpRecord(lag_start_seconds, clock.get_time(), end_seconds)
            await self._replica.commit_record(record)
        clock.advance_to(end_seconds)

    def _load_reading(self) -> _Reading | None:
        with suppress(OSError, msgspec.DecodeError, UnicodeError):
            return msgspec.json.decode(self._path.read_bytes(), type=_Reading)
        return None

    async def _save_reading(self) -> None:
        time_seconds = self._replica.clock.get_time()
        reading = _Reading(time_seconds, *_read_boot_clock(), self._lag_start_seconds)
        with suppress(OSError):  # A node with a full disk must still run.
            await asyncio.to_thread(replace_file, self._path, msgspec.json.encode(reading))


def _read_boot_clock() -> tuple[str, float]:
    """Return the boot's identifier, which is empty except on Linux, and the time since the boot."""
    try:
        return _BOOT_ID_PATH.read_text().strip(), time.clock_gettime(time.CLOCK_BOOTTIME)
    except OSError:
        return "", 0.0
