"""Each device's reported losses and norms on a few groups of versions, and their comparison."""

import math
from itertools import product
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedpace.model.arithmetic import Float64Array, compute_dot, sum_values
from fedpace.model.schema import Vector
from fedpace.policy.default.recent import compute_quantiles
from fedpace.policy.interface import UpdateBatch

# The groups. The open window's probes are separate: after a drift they would favor the closed one.
# ACCEPTED gets no reports of its own, only those of the windows that the served weights average.
REFERENCE, CLOSED, OPEN, OPEN_PROBES, ACCEPTED, GROUP_COUNT = range(6)
LOSS, NORM = 0, 1
# Each sum has the size of the model, so those of OPEN_PROBES go straight to REFERENCE.
_SUM_ROWS = {REFERENCE: 0, CLOSED: 1, OPEN: 2, ACCEPTED: 3}
_REPORT_ROWS = {group: group for group in range(GROUP_COUNT)}

_MAX_DEVICE_COUNT = 16_384
_STANDARD_ERROR_COUNT = 2.0
_MAX_STRATUM_COUNT, _MIN_STRATUM_SIZE, _MIN_REPORTING_COUNT = 4, 16, 4
_OUTLIER_PROBABILITY, _MAX_OUTLIER_RATIO = 0.9, 4.0


class ReportTable(NamedTuple):
    devices: NDArray[np.int64]  # Sorted indexes of the sampled devices.
    staleness: Vector  # Of each device's latest update.
    totals: Vector  # By group, metric and device.
    counts: Vector
    # By `_SUM_ROWS`, of the updates without a loss. There are no columns until one has arrived.
    update_sums: Vector
    update_weights: Float64Array
    device_stride: float = 1.0  # A device is sampled if this divides its index.


class Comparison(NamedTuple):
    ratio: float  # Of the candidate's mean to the reference's.
    margin: float


def initialize_reports() -> ReportTable:
    cells = np.zeros((GROUP_COUNT, 2, 0), np.float32)
    sums = np.zeros((len(_SUM_ROWS), 0), np.float32)
    return ReportTable(np.zeros(0, np.int64), cells[0, 0], cells, cells, sums, np.zeros(len(sums)))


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
    values = np.array([batch.training_loss, batch.norm / np.sqrt(batch.work_fraction)])
    groups, metrics, updates = np.nonzero((masks & is_sampled)[:, None] & np.isfinite(values))
    cells = groups, metrics, columns[updates]
    np.add.at(table.totals, cells, values[metrics, updates].clip(-1e30, 1e30).astype(np.float32))
    np.add.at(table.counts, cells, np.float32(1))
    return table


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


def _select_devices(table: ReportTable, devices: NDArray[np.int64]) -> ReportTable:
    """Return a copy with a column for each of `devices`."""
    _, sources, targets = np.intersect1d(table.devices, devices, True, return_indices=True)
    arrays: dict[str, Any] = {}
    for name in ("staleness", "totals", "counts"):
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


def compare_groups(
    table: ReportTable, reference: int, candidate: int, metric: int
) -> Comparison | None:
    """Return the more precise of a paired and an unpaired comparison of per-device means.

    In a large fleet, few devices report in both groups. None: a speed class has too few reports.
    """
    totals, counts = (item[[reference, candidate], metric] for item in (table.totals, table.counts))
    if not (has_report := counts > 0).any():
        return None
    means = np.divide(totals, np.where(has_report, counts, 1), dtype=np.float64)
    (upper,) = compute_quantiles(np.abs(means[has_report]), _OUTLIER_PROBABILITY)
    means = means.clip(-_MAX_OUTLIER_RATIO * upper, _MAX_OUTLIER_RATIO * upper)
    stratum_count = min(max(len(table.devices) // _MIN_STRATUM_SIZE, 1), _MAX_STRATUM_COUNT)
    strata = np.array_split(np.argsort(table.staleness, kind="stable"), stratum_count)
    masks = (has_report & has_report[::-1], has_report)
    comparisons = [_compare_means(means, mask, strata) for mask in masks]
    return min(filter(None, comparisons), key=lambda item: item.margin, default=None)


def _compare_means(
    means: Float64Array, has_report: NDArray[np.bool_], strata: list[NDArray[np.intp]]
) -> Comparison | None:
    """Each stratum counts by its number of devices, however rarely they report."""
    group_means, residuals = [0.0, 0.0], np.zeros_like(means)
    for group, stratum in product(range(2), strata):
        devices = stratum[has_report[group, stratum]]
        if (count := len(devices)) < min(_MIN_REPORTING_COUNT, (len(stratum) + 1) // 2):
            return None
        mean, share = sum_values(means[group, devices]) / count, len(stratum) / means.shape[1]
        group_means[group] += share * mean
        divisor = math.sqrt(count * max(count - 1, 1))
        residuals[group, devices] = share * (means[group, devices] - mean) / divisor
    reference, candidate = group_means
    if not reference:
        return None
    errors = (residuals[1] - candidate / reference * residuals[0]) / reference
    margin = _STANDARD_ERROR_COUNT * math.sqrt(compute_dot(errors, errors))
    return Comparison(1 + (candidate - reference) / abs(reference), margin)
