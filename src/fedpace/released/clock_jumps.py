"""Where ledger time has differed from the wall clock in format 3.

A jump is downtime or a wrong clock, and is no age until it is confirmed. Before a jump, ledger time
lags, so new data carries a time that is too early. Both are also kept while erasure is off, since
it can be turned on later.
"""

import math

import msgspec

# A shorter downtime needs no evidence.
TOLERANCE_SECONDS = 900.0
# After a start, ledger time jumps to a wall clock that has kept its lead for this long.
PROBATION_SECONDS = 3600.0
_MAX_ENTRY_COUNT = 64

ClockJump = tuple[float, float]  # The start and the end.


class ClockLag(msgspec.Struct, forbid_unknown_fields=True):
    """Data with a ledger time after `start_seconds` was written up to `lag_seconds` later."""

    start_seconds: float
    lag_seconds: float
    end_seconds: float | None = None  # A wall time by which the lag had ended or changed.
    # The ledger time from which the lag certainly applied to all data. None: it may have to none.
    certain_seconds: float | None = None
    is_jump_pending: bool = False


def add_jump(jumps: list[ClockJump], jump: ClockJump) -> None:
    jumps.append(jump)
    if len(jumps) > _MAX_ENTRY_COUNT:  # Merging can only delay erasure.
        jumps[:2] = [(jumps[0][0], jumps[1][1])]


def end_lags(lags: list[ClockLag], wall_seconds: float) -> None:
    """An earlier end replaces one that came from a clock that was ahead."""
    for lag in lags:
        lag.end_seconds = min(lag.end_seconds or math.inf, wall_seconds)


def add_lag(lags: list[ClockLag], lag: ClockLag) -> None:
    lags.append(lag)
    if len(lags) > _MAX_ENTRY_COUNT:
        first, second = lags[:2]
        start_seconds = min(first.start_seconds, second.start_seconds)
        lag_seconds = max(first.lag_seconds, second.lag_seconds)
        lags[:2] = [ClockLag(start_seconds, lag_seconds, second.end_seconds)]


def update_lags(
    lags: list[ClockLag],
    start_seconds: float,
    lag_seconds: float,
    wall_seconds: float,
    verified_period: tuple[float, float] | None,
    *,
    is_jump_pending: bool,
) -> None:
    """Apply the fields of a ClockLagRecord."""
    for lag in lags:
        if lag.end_seconds is None and not lag_seconds:
            lag.certain_seconds = None  # It may have been a single node's, or a wrong clock.
        if verified_period is not None and _starts_in_period(lag, verified_period):
            lag.start_seconds = verified_period[1]
    end_lags(lags, wall_seconds)
    if lag_seconds > 0:
        certain_seconds = wall_seconds - lag_seconds
        add_lag(lags, ClockLag(start_seconds, lag_seconds, None, certain_seconds, is_jump_pending))


def _starts_in_period(lag: ClockLag, period: tuple[float, float]) -> bool:
    return period[0] <= lag.start_seconds < min(period[1], lag.end_seconds or math.inf)


def compute_write_time(lags: list[ClockLag], time_seconds: float, now_seconds: float) -> float:
    """Return the time from which the age of data with this ledger time counts.

    A lag adds no false age until ledger time, which is `now_seconds`, has caught up with it.
    """
    candidates = (
        min(time_seconds + lag.lag_seconds, lag.end_seconds)
        for lag in lags
        if time_seconds > lag.start_seconds
        and lag.end_seconds is not None
        and lag.end_seconds <= now_seconds + TOLERANCE_SECONDS
    )
    return max([time_seconds, *candidates])


def get_pending_jump(lags: list[ClockLag], now_seconds: float) -> float:
    """Return the seconds by which ledger time may be about to jump."""
    if not lags or lags[-1].end_seconds is not None:
        return 0.0
    if (start_seconds := lags[-1].certain_seconds) is None:
        return 0.0
    is_pending = now_seconds < start_seconds + PROBATION_SECONDS + TOLERANCE_SECONDS
    return lags[-1].lag_seconds if is_pending and lags[-1].is_jump_pending else 0.0
