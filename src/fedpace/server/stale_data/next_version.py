"""The version number from which an old state can continue without reusing one."""

import math

from fedpace.ledger.state import Metadata

# The default policy multiplies the version by 7919 in 64 bits, which overflows from 1.16e15 on.
MAX_VERSION = 10**15
# Ledger time can be ahead of this machine's clock, and rollbacks are not paced. Version numbers
# cost nothing, so the suggested one allows for ten years of both.
_CLOCK_MARGIN_SECONDS = 10 * 365 * 86400
_EPOCH_SECONDS = 1_735_689_600  # The start of 2025, before every ledger.


def compute_unreachable_version(
    metadata: Metadata, now_seconds: float, recorded_version: int = 0
) -> int | None:
    """Return a version that the logged pace cannot have reached, or None if it has no bound.

    It is the same for any export of one history, and grows with `now_seconds` at twice the pace,
    so it is also above the versions of an earlier recovery from that history.
    """
    interval_seconds = min(metadata.settings.minimum_interval_seconds, 1.0)
    # Rounded up, so that neither the export's version nor its age matters.
    used_seconds = max(metadata.version, recorded_version) * interval_seconds
    elapsed_seconds = (used_seconds // _CLOCK_MARGIN_SECONDS + 2) * _CLOCK_MARGIN_SECONDS
    elapsed_seconds += 2 * max(now_seconds - min(_EPOCH_SECONDS, metadata.time_seconds), 0)
    if elapsed_seconds >= interval_seconds * MAX_VERSION:
        return None
    return math.ceil(elapsed_seconds / interval_seconds)
