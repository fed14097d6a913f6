"""Names the devices that send abnormal updates, and decides when they are a problem."""

import shlex
from collections.abc import Iterator, Mapping

from fedpace.ledger.state import LedgerState
from fedpace.ledger.timeline.state import Suspect
from fedpace.ledger.timeline.updates import MAX_SUSPECT_COUNT
from fedpace.monitoring.history import compute_window_count, get_timeline, take_last_updates
from fedpace.protocol.admin_messages import Problem
from fedpace.protocol.quality_status import AbnormalDevice, QualityStatus

# A large fleet always has a few unusual updates. A group is this many devices that either have
# this share of the updates, or have each sent this many abnormal ones in a row.
_GROUP_DEVICE_COUNT, _GROUP_SHARE, _PERSISTENT_COUNT = 3, 0.02, 3
_NAMED_DEVICE_COUNT = 10


def list_active_suspects(state: LedgerState) -> dict[int, Suspect]:
    """Leave out the devices that have stopped uploading, such as revoked ones."""
    oldest_count = state.outcome_counts.get("applied", 0) - compute_window_count(len(state.devices))
    suspects = get_timeline(state).suspects
    return {index: item for index, item in suspects.items() if item.applied_count > oldest_count}


def list_abnormal_devices(state: LedgerState, names: Mapping[int, str]) -> list[AbnormalDevice]:
    devices = [
        AbnormalDevice(
            names.get(index), item.abnormal_count, item.version, item.norm_ratio, item.weight
        )
        for index, item in list_active_suspects(state).items()
    ]
    return sorted(devices, key=lambda item: (-item.abnormal_count, -item.norm_ratio))


def compute_abnormal_share(state: LedgerState) -> float:
    window_count = compute_window_count(len(state.devices))
    periods = take_last_updates(get_timeline(state).periods, window_count)
    applied_count = sum(period.applied_count for period in periods)
    return sum(period.abnormal_count for period in periods) / (applied_count or 1)


def find_device_problems(quality: QualityStatus) -> Iterator[Problem]:
    devices = quality.abnormal_devices
    if quality.abnormal_share < _GROUP_SHARE:
        devices = [item for item in devices if item.abnormal_count >= _PERSISTENT_COUNT]
    if len(devices) < _GROUP_DEVICE_COUNT:
        return
    names = [shlex.quote(item.device_id) for item in devices if item.device_id is not None]
    listed = ", ".join(names[:_NAMED_DEVICE_COUNT]) or "their names are being read"
    if names and len(devices) > min(len(names), _NAMED_DEVICE_COUNT):
        listed += " and others"
    count = f"at least {len(devices)}" if len(devices) == MAX_SUSPECT_COUNT else len(devices)
    ratios = [item.norm_ratio for item in devices]
    yield Problem(
        "abnormal_updates",
        f"{count} devices send updates with {min(ratios):.3g} to {max(ratios):.3g} times the "
        f"median norm; {quality.abnormal_share:.1%} of the recent updates are abnormal: {listed}",
    )
