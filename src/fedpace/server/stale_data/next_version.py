"""The version number from which an old state can continue without reusing one.

Versions are measured here in seconds at the logged pace. Each bound grows with the wall time at
twice that pace, so it also exceeds the versions that followed an earlier bound.
"""

import math

from fedpace.ledger.state import Metadata

# The default policy multiplies the version by 7919 in 64 bits, which overflows from 1.16e15 on.
MAX_VERSION = 10**15
# Ledger time can be ahead of this machine's clock, and rollbacks are not paced. Version numbers
# cost nothing, so the suggested one allows for ten years of both.
_CLOCK_MARGIN_SECONDS = 10 * 365 * 86400
# The suggestion has one more such margin than a first skip, and this many further skips fit in it.
_MAX_SKIP_COUNT = 50
_EPOCH_SECONDS = 1_735_689_600  # The start of 2025, before every ledger.
# Without `minimum_interval_seconds`, versions have no bound. This is 30 years at 1,000 per second.
_UNPACED_VERSION_COUNT = 10**12


def compute_unreachable_version(
    metadata: Metadata, now_seconds: float, recorded_version: int = 0
) -> int | None:
    """Return a version that the logged pace and skips cannot have reached, or None without a bound.

    It is the same for any export of one history, and above an earlier recovery from that history.
    """
    # Rounded up, so that neither the export's version nor its age matters.
    used_seconds = max(metadata.version, recorded_version) * _get_interval_seconds(metadata)
    margin_count = used_seconds // _CLOCK_MARGIN_SECONDS + 3
    return _count_versions(metadata, _compute_bound_seconds(metadata, now_seconds, margin_count))


def compute_skip_version(metadata: Metadata, now_seconds: float) -> int:
    """Return a version above any that a lost history can have. `now_seconds` is ledger time.

    It must stay below `compute_unreachable_version` of every earlier export, so a further skip adds
    only the time since the last skip or import, and a small margin.
    """
    wall_seconds, skip = now_seconds + metadata.clock.offset_seconds, metadata.runs.last_skip
    jump_seconds = max(metadata.get_import_time(), skip.time_seconds if skip else 0.0)
    jump_seconds = max(metadata.clock.convert_to_wall_time(jump_seconds), _EPOCH_SECONDS)
    further_seconds = (
        metadata.version * _get_interval_seconds(metadata)
        + 2 * max(wall_seconds - jump_seconds, 0)
        + _CLOCK_MARGIN_SECONDS / _MAX_SKIP_COUNT
    )
    first_seconds = _compute_bound_seconds(metadata, wall_seconds, margin_count=2)
    version = _count_versions(metadata, max(first_seconds, further_seconds))
    return version or min(metadata.version + _UNPACED_VERSION_COUNT, MAX_VERSION)


def _get_interval_seconds(metadata: Metadata) -> float:
    return min(metadata.settings.minimum_interval_seconds, 1.0)


def _compute_bound_seconds(metadata: Metadata, wall_seconds: float, margin_count: float) -> float:
    age_seconds = max(wall_seconds - min(_EPOCH_SECONDS, metadata.time_seconds), 0)
    return margin_count * _CLOCK_MARGIN_SECONDS + 2 * age_seconds


def _count_versions(metadata: Metadata, elapsed_seconds: float) -> int | None:
    if elapsed_seconds >= (interval_seconds := _get_interval_seconds(metadata)) * MAX_VERSION:
        return None
    return math.ceil(elapsed_seconds / interval_seconds)
