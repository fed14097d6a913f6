"""Keeps the training losses of a fixed sample of devices, so that each is compared with itself.

A mean over whoever reports changes with the reporters. A change of the same devices' losses does
not, however unequal those are.
"""

import math

import numpy as np

from fedpace.ledger.rows import Rows
from fedpace.ledger.timeline.state import LossPanel, LossSnapshot
from fedpace.ledger.timeline.updates import find_delay_buckets

# A `first_version` of 0 means that the device has not reported.
ROW_DTYPE = np.dtype(
    [
        ("first_version", "<i8"),
        ("first_loss", "<f4"),
        ("version", "<i8"),
        ("loss", "<f4"),
        ("delay_bucket", "u1"),
    ]
)
LOSS_DTYPE = ROW_DTYPE["loss"]
# With 48 snapshots, the panel takes at most 220 KB.
MAX_DEVICE_COUNT, MAX_SNAPSHOT_COUNT = 1024, 48
_LATEST_SNAPSHOT_COUNT = 4  # These are never removed.
MAX_AGE_SECONDS = 26 * 3600.0  # It covers the same hour of the previous day.
# A level becomes the baseline once it has lasted for this share of the panel's age, or longer than
# a long weekend. After `_MAX_BASELINE_AGE_SECONDS`, a higher level does too.
_LASTING_AGE_SHARE, _LASTING_SECONDS = 1 / 3, 4 * 86400.0
_MAX_BASELINE_AGE_SECONDS = 25 * 86400.0
_MIN_REPORT_COUNT = 8  # Between two snapshots.
_MAX_LOSS = 1e30


def get_rows(panel: LossPanel) -> Rows:
    """Row `index` is the device with the index `index * panel.stride`."""
    return np.frombuffer(panel.rows, ROW_DTYPE)


def record_losses(
    panel: LossPanel, reports: Rows, version: int, time_seconds: float, format_version: int
) -> None:
    """`reports` are the applied updates of `version` that have a finite training loss."""
    devices = reports["device_index"].astype(np.int64)
    while devices.max() >= MAX_DEVICE_COUNT * panel.stride:
        _halve_panel(panel)
    reports = reports.compress(devices % panel.stride == 0)[::-1]
    if not len(reports):
        return
    indexes, latest = np.unique(reports["device_index"] // panel.stride, return_index=True)
    previous_rows, reports = get_rows(panel), reports[latest]
    rows = np.zeros(max(len(previous_rows), int(indexes[-1]) + 1), ROW_DTYPE)
    rows[: len(previous_rows)] = previous_rows
    rows["version"][indexes] = version
    rows["loss"][indexes] = reports["training_loss"].clip(-_MAX_LOSS, _MAX_LOSS)
    rows["delay_bucket"][indexes] = find_delay_buckets(reports)
    new = indexes[rows["first_version"][indexes] == 0]
    rows["first_version"][new], rows["first_loss"][new] = version, rows["loss"][new]
    panel.rows, panel.report_count = rows.tobytes(), panel.report_count + len(indexes)
    device_count = int(np.count_nonzero(rows["version"]))
    if panel.report_count >= max(_MIN_REPORT_COUNT, device_count // 2):
        panel.snapshots.append(LossSnapshot(time_seconds, version, rows["loss"].tobytes()))
        panel.report_count = 0
        _limit_snapshots(panel, has_baseline=format_version >= 5)


def _halve_panel(panel: LossPanel) -> None:
    panel.stride, panel.rows = 2 * panel.stride, get_rows(panel)[::2].tobytes()
    panel.snapshots = list(map(_halve_snapshot, panel.snapshots))
    panel.baseline = panel.baseline and _halve_snapshot(panel.baseline)
    if panel.lower_level is not None:
        panel.lower_level = panel.lower_level[0], _halve_snapshot(panel.lower_level[1])


def _halve_snapshot(snapshot: LossSnapshot) -> LossSnapshot:
    losses = np.frombuffer(snapshot.losses, LOSS_DTYPE)[::2]
    return LossSnapshot(snapshot.time_seconds, snapshot.version, losses.tobytes())


def _limit_snapshots(panel: LossPanel, *, has_baseline: bool) -> None:
    """Remove the old snapshots, and then the one that leaves the shortest gap."""
    snapshots = panel.snapshots
    oldest_seconds = snapshots[-1].time_seconds - MAX_AGE_SECONDS
    while len(snapshots) > _LATEST_SNAPSHOT_COUNT and snapshots[0].time_seconds < oldest_seconds:
        expired = snapshots.pop(0)
        if has_baseline:
            _update_baseline(panel, expired)
    if len(snapshots) > MAX_SNAPSHOT_COUNT:
        times = np.array([item.time_seconds for item in snapshots[: 1 - _LATEST_SNAPSHOT_COUNT]])
        del snapshots[1 + int(np.argmin(times[2:] - times[:-2]))]


def _update_baseline(panel: LossPanel, expired: LossSnapshot) -> None:
    """The baseline shows a lasting rise. A brief fall must not lower it."""
    baseline, now_seconds = panel.baseline, expired.time_seconds
    if panel.start_seconds is None:
        panel.start_seconds = now_seconds
    if (
        baseline is not None
        and now_seconds - baseline.time_seconds < _MAX_BASELINE_AGE_SECONDS
        and _has_lower_losses(baseline, expired)
    ):
        panel.lower_level = None
        return
    since_seconds, highest = panel.lower_level or (now_seconds, expired)
    highest = expired if _has_lower_losses(highest, expired) else highest
    panel.lower_level = since_seconds, highest
    min_seconds = min(_LASTING_AGE_SHARE * (now_seconds - panel.start_seconds), _LASTING_SECONDS)
    if now_seconds - since_seconds >= min_seconds:
        panel.baseline, panel.lower_level = highest, None


def _has_lower_losses(earlier: LossSnapshot, later: LossSnapshot) -> bool:
    """Compare the devices that `earlier` has. One with under half of them pairs too few."""
    before, after = (np.frombuffer(item.losses, LOSS_DTYPE) for item in (earlier, later))
    is_known = before != 0
    if 2 * np.count_nonzero(is_known) <= np.count_nonzero(after):
        return False
    return math.fsum(before[is_known].tolist()) < math.fsum(after[: len(before)][is_known].tolist())
