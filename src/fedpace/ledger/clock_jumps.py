"""Forward jumps of ledger time, which do not count as age for erasure until they are confirmed.

A jump is downtime or a wrong clock. It is also kept while erasure is off, since erasure can be
turned on later.
"""

import math

import msgspec

_MAX_JUMP_COUNT = 64


class ClockJump(msgspec.Struct, forbid_unknown_fields=True):
    # From then until the jump, ledger time trailed the wall clock. Data with such a time was
    # written after the downtime, so the jump is never part of its age.
    lag_start_seconds: float
    end_seconds: float
    duration_seconds: float
    is_confirmed: bool = False


def add_jump(jumps: list[ClockJump], jump: ClockJump) -> None:
    jumps.append(jump)
    if len(jumps) > _MAX_JUMP_COUNT:  # Merging can only delay erasure.
        first, second = jumps[:2]
        merged = ClockJump(
            min(first.lag_start_seconds, second.lag_start_seconds),
            second.end_seconds,
            first.duration_seconds + second.duration_seconds,
            first.is_confirmed and second.is_confirmed,
        )
        jumps[:2] = [merged]


def confirm_jumps(jumps: list[ClockJump]) -> None:
    for jump in jumps:
        jump.is_confirmed = True


def compute_jumped_seconds(
    jumps: list[ClockJump], since_seconds: float, *, assumes_confirmation: bool = False
) -> float:
    """Return the part of the ledger time after `since_seconds` that does not count as age."""
    return math.fsum(
        jump.duration_seconds
        for jump in jumps
        if since_seconds < jump.end_seconds
        and (
            since_seconds > jump.lag_start_seconds
            or not (jump.is_confirmed or assumes_confirmation)
        )
    )
