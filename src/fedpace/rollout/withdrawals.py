"""Which aborts concern a device. The others must not make it download the stable weights at once.

A device that names its installed version gets an exact answer. For any other, an abort counts if
the device may have been in that release.
"""

from fedpace.ledger.devices import compute_device_key
from fedpace.ledger.state import LedgerState, Metadata
from fedpace.rollout.membership import is_selected
from fedpace.rollout.state import Release, Withdrawal

# Two aborts a day for a month. An earlier one concerns every device that holds a lower version.
_MAX_WITHDRAWAL_COUNT = 64


def record_withdrawal(
    metadata: Metadata, release: Release, time_seconds: float, version: int
) -> None:
    """Call it before `Channels.last_abort` is replaced."""
    if metadata.format_version < 5:
        return
    items, abort = metadata.channels.withdrawals, metadata.channels.last_abort
    if not items and abort is not None:  # From format 4.
        items = [Withdrawal(abort.time_seconds, abort.version, abort.aborted_version)]
    stages, revision = list(release.stages), metadata.labels.revision
    items = [*items, Withdrawal(time_seconds, version, release.offer.version, stages, revision)]
    if len(items) > _MAX_WITHDRAWAL_COUNT:
        oldest = items[1]
        items[:2] = [Withdrawal(oldest.time_seconds, oldest.version, oldest.aborted_version)]
    metadata.channels.withdrawals = items


def find_abort_version(
    state: LedgerState, device_id: str, installed_version: int | None
) -> int | None:
    """Return `version` of the last abort that concerns the device, or 0. None: the last one."""
    if not (items := state.metadata.channels.withdrawals):
        return None
    if installed_version is not None:
        for item in reversed(items):
            if item.aborted_version == installed_version or not item.stages:
                return item.version
        return 0
    key = compute_device_key(device_id)
    # A tag marks a device that stayed in a release when its labels changed.
    has_tag, tested_stages = state.labels.find_row(key)[1] != 0, None
    for item in reversed(items):
        if has_tag or not item.stages or item.label_revision != state.metadata.labels.revision:
            return item.version
        if item.stages != tested_stages and is_selected(state, item.stages, key):
            return item.version
        tested_stages = item.stages
    return 0
