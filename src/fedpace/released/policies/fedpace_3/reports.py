"""Each device's reported losses and norms on a few groups of versions."""

import math
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedpace.model.arithmetic import Float64Array, compute_dot, compute_logarithm, sum_values
from fedpace.model.schema import Vector
from fedpace.policy.interface import UpdateBatch
from fedpace.policy.recent import (
    MAX_COUNT_PER_VERSION,
    append_recent,
    compute_quantiles,
)

# The groups. The open window's probes are separate: after a drift they would favor the closed one.
# ACCEPTED gets no reports of its own, only those of the windows that the served weights average.
REFERENCE, CLOSED, OPEN, OPEN_PROBES, ACCEPTED, GROUP_COUNT = range(6)
LOSS, NORM, INVERSE_NORM, _METRIC_COUNT = range(4)
# Each sum has the size of the model, so those of OPEN_PROBES go straight to REFERENCE.
_SUM_ROWS = {REFERENCE: 0, CLOSED: 1, OPEN: 2, ACCEPTED: 3}
_REPORT_ROWS = {group: group for group in range(GROUP_COUNT)}

_MAX_DEVICE_COUNT, _RECENT_NORM_COUNT, _MEAN_WINDOW = 16_384, 128, 512
# Norms have a long tail if this share of them exceeds this multiple of their median.
TAIL_SHARE, TAIL_RATIO = 0.05, 5.0
_EXTREME_RATIO, _JUMP_RATIO = 8.0, 3.0


class ReportTable(NamedTuple):
    devices: NDArray[np.int64]  # Sorted indexes of the sampled devices.
    staleness: Vector  # Of each device's latest update.
    latest_norms: Vector
    totals: Vector  # By group, metric and device.
    counts: Vector
    # By `_SUM_ROWS`, of the updates without a loss. There are no columns until one has arrived.
    update_sums: Vector
    update_weights: Float64Array
    recent_norms: Float64Array  # Of single updates.
    device_stride: float = 1.0  # A device is sampled if this divides its index.
    # The moving shares of the norms above `TAIL_RATIO` and `_EXTREME_RATIO` times their median.
    large_share: float = 0.0
    extreme_share: float = 0.0
    norm_count: float = 0.0
    # The share above `_JUMP_RATIO` times the device's previous norm, and the variance of the
    # logarithms of one device's norms.
    jump_share: float = 0.0
    log_variance: float = 0.0
    change_count: float = 0.0


def initialize_reports() -> ReportTable:
    cells = np.zeros((GROUP_COUNT, _METRIC_COUNT, 0), np.float32)
    sums = np.zeros((len(_SUM_ROWS), 0), np.float32)
    devices, row, weights = np.zeros(0, np.int64), cells[0, 0], np.zeros(len(sums))
    return ReportTable(devices, row, row, cells, cells, sums, weights, np.zeros(0))


def record_headers(table: ReportTable, batch: UpdateBatch, masks: NDArray[np.bool_]) -> ReportTable:
    """`masks` says whether each update's base version belongs to each group."""
    stride, devices = int(table.device_stride), np.union1d(table.devices, batch.device_index)
    while len(devices := devices[devices % stride == 0]) > _MAX_DEVICE_COUNT:
        stride *= 2
    table = _select_devices(table, devices)._replace(device_stride=stride)
    is_sampled = batch.device_index % stride == 0
    columns = np.searchsorted(devices, batch.device_index)
    table.staleness[columns[is_sampled]] = 0
    np.maximum.at(table.staleness, columns[is_sampled], batch.staleness[is_sampled])
    norms = batch.norm / np.sqrt(batch.work_fraction)
    values = np.array([batch.training_loss, norms, 1 / np.where(norms > 1e-30, norms, np.nan)])
    groups, metrics, updates = np.nonzero((masks & is_sampled)[:, None] & np.isfinite(values))
    cells = groups, metrics, columns[updates]
    np.add.at(table.totals, cells, values[metrics, updates].clip(-1e30, 1e30).astype(np.float32))
    np.add.at(table.counts, cells, np.float32(1))
    table = _record_norm_changes(table, columns[is_sampled], norms[is_sampled])
    return _record_norm_tail(table, norms)


def _record_norm_tail(table: ReportTable, norms: Float64Array) -> ReportTable:
    recent_norms = append_recent(table.recent_norms, norms, _RECENT_NORM_COUNT)
    ratios = norms / (compute_quantiles(recent_norms, 0.5)[0] or math.inf)
    large, norm_count = _advance_mean(table.large_share, table.norm_count, ratios > TAIL_RATIO)
    extreme, _ = _advance_mean(table.extreme_share, table.norm_count, ratios > _EXTREME_RATIO)
    return table._replace(
        recent_norms=recent_norms, large_share=large, extreme_share=extreme, norm_count=norm_count
    )


def _record_norm_changes(
    table: ReportTable, columns: NDArray[np.intp], norms: Float64Array
) -> ReportTable:
    """`columns` are those of the updates' devices, and may repeat."""
    order = np.argsort(columns[norms > 0], kind="stable")
    columns, norms = columns[norms > 0][order], norms[norms > 0][order].clip(1e-30, 1e30)
    is_first = np.diff(columns, prepend=-1) != 0
    previous = np.where(is_first, table.latest_norms[columns], np.roll(norms, 1))
    latest_norms, is_last = table.latest_norms.copy(), np.roll(is_first, -1)
    latest_norms[columns[is_last]] = norms[is_last]
    table = table._replace(latest_norms=latest_norms)
    if not len(ratios := norms[previous > 0] / previous[previous > 0]):
        return table
    logs = compute_logarithm(ratios)
    jump_share, change_count = _advance_mean(
        table.jump_share, table.change_count, ratios > _JUMP_RATIO
    )
    log_variance, _ = _advance_mean(table.log_variance, table.change_count, logs * logs / 2)
    return table._replace(
        jump_share=jump_share, log_variance=log_variance, change_count=change_count
    )


def _advance_mean(mean: float, count: float, values: NDArray[Any]) -> tuple[float, float]:
    """Return a moving mean and its count after one version's `values`, which are not empty."""
    added_count = min(len(values), MAX_COUNT_PER_VERSION)
    count = min(count + added_count, _MEAN_WINDOW)
    difference = sum_values(values.astype(np.float64)) / len(values) - mean
    return mean + difference * added_count / count, count


def record_sums(table: ReportTable, weights: Float64Array, sums: Vector) -> ReportTable:
    """Add the weighted sums of the updates without a loss, for the groups up to OPEN_PROBES."""
    weights, sums = weights.copy(), sums.copy()
    for rows in (weights, sums):
        rows[REFERENCE] += rows[OPEN_PROBES]
        rows[OPEN_PROBES] = 0
    return table._replace(
        update_sums=table.update_sums + sums if table.update_sums.size else sums,
        update_weights=table.update_weights + np.array(list(map(sum_values, weights))),
    )


def regroup_reports(table: ReportTable, shares: dict[int, dict[int, float]]) -> ReportTable:
    """Return a table whose `group` has `shares[group][source]` of the reports of each `source`."""
    arrays: dict[str, Any] = {}
    for name in ("totals", "counts", "update_sums", "update_weights"):
        arrays[name] = np.zeros_like(previous := getattr(table, name))
        rows = _SUM_ROWS if name.startswith("update") else _REPORT_ROWS
        for group, sources in shares.items():
            for source in filter(rows.__contains__, sources):
                arrays[name][rows[group]] += sources[source] * previous[rows[source]]
    # A device is forgotten one window after its last report has expired.
    devices = table.devices[table.counts[:, NORM].max(axis=0) > 0.1]
    stride = table.device_stride / (2 if 2 * len(devices) < _MAX_DEVICE_COUNT else 1)
    return _select_devices(table._replace(**arrays, device_stride=max(stride, 1.0)), devices)


def select_probed_devices(table: ReportTable) -> ReportTable:
    """Return the table of the devices that have reported a loss on the open window's probes."""
    return _select_devices(table, table.devices[table.counts[OPEN_PROBES, LOSS] > 0])


def _select_devices(table: ReportTable, devices: NDArray[np.int64]) -> ReportTable:
    """Return a copy with a column for each of `devices`."""
    _, sources, targets = np.intersect1d(table.devices, devices, True, return_indices=True)
    arrays: dict[str, Any] = {}
    for name in ("staleness", "latest_norms", "totals", "counts"):
        previous = getattr(table, name)
        arrays[name] = np.zeros((*previous.shape[:-1], len(devices)), np.float32)
        arrays[name][..., targets] = previous[..., sources]
    return table._replace(**arrays, devices=devices)


def project_mean_update(table: ReportTable, group: int, move: Vector) -> float:
    """Return the dot product of `move` and the mean update without a loss; NaN without any."""
    weight = float(table.update_weights[row := _SUM_ROWS[group]])
    return compute_dot(table.update_sums[row], move) / weight if weight else math.nan


def count_reports(table: ReportTable, group: int) -> float:
    return sum_values(table.counts[group, NORM])


def list_device_means(table: ReportTable, group: int, metric: int) -> Float64Array:
    totals, counts = table.totals[group, metric], table.counts[group, metric]
    return np.asarray(totals[counts > 0] / counts[counts > 0], np.float64)
