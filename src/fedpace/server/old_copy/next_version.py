"""The version number from which an old state can continue without reusing one."""

import math

from fedpace.ledger.state import Metadata

# The default policy multiplies the version by 7919 in 64 bits, which overflows from 1.16e15 on.
MAX_VERSION = 10**15
# Ledger time can be ahead of this machine's clock, and rollbacks are not paced. Version numbers
# cost nothing, so the suggested one allows for ten years of both.
_CLOCK_MARGIN_SECONDS = 10 * 365 * 86400


def compute_unreachable_version(metadata: Metadata, now_seconds: float) -> int | None:
    """Return a version that the logged pace cannot have reached, or None if it has no bound."""
    interval_seconds = metadata.settings.minimum_interval_seconds
    elapsed_seconds = max(now_seconds - metadata.time_seconds, 0) + _CLOCK_MARGIN_SECONDS
    if elapsed_seconds >= interval_seconds * (MAX_VERSION - metadata.version):
        return None
    return metadata.version + math.ceil(elapsed_seconds / interval_seconds)
