"""Builds, checks and applies the records that change devices' labels."""

from collections.abc import Collection, Iterator, Mapping
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedpace.detection.returns import record_returns
from fedpace.errors import InputError
from fedpace.ledger.devices import compute_device_keys
from fedpace.ledger.key_index import IntegerColumn
from fedpace.ledger.records import FORMAT_VERSION, LabelRecord
from fedpace.ledger.rows import Rows
from fedpace.ledger.state import LedgerState
from fedpace.protocol.labels import (
    MAX_NAME_COUNT,
    LabelSet,
    change_labels,
    parse_label,
    validate_label_sets,
)
from fedpace.rollout.exclusion import update_census
from fedpace.rollout.failures import discard_unused_labels
from fedpace.rollout.label_table import LABEL_DTYPE, SHARD_COUNT, encode_shard
from fedpace.rollout.membership import compute_release_tags, find_excluded_sets
from fedpace.rollout.stage_trials import update_trial
from fedpace.rollout.state import LabelCatalog

# The rows of a LabelRecord, in increasing order of `shard` and `key`.
CHANGE_DTYPE = np.dtype([("shard", "u1"), ("key", "<i8"), ("change_index", "<u2")])
# With these limits, a record's JSON form stays below `MAX_RECORD_BYTES`.
MAX_RECORD_DEVICE_COUNT = 32_768
MAX_RECORD_CHANGE_COUNT = 512
# A record copies each shard that it changes. This many rows take about 20 ms.
_MAX_COPIED_ROW_COUNT = 2_000_000


class _ShardChange(NamedTuple):
    shard_index: int
    positions: IntegerColumn  # In the shard: where each device is, or belongs.
    is_known: NDArray[np.bool_]
    previous: Rows  # Of LABEL_DTYPE.


class _Plan(NamedTuple):
    catalog: LabelCatalog
    shard_changes: list[_ShardChange]
    set_indexes: IntegerColumn  # The new one of each row of the record.


def build_label_records(
    changes: Mapping[str, LabelSet], catalog: LabelCatalog, format_version: int = FORMAT_VERSION
) -> Iterator[LabelRecord]:
    """Yield records that apply each device_id's change. The caller sets their `revision`."""
    indexes = {change: index for index, change in enumerate(dict.fromkeys(changes.values()))}
    validate_label_sets({change_labels((), change) for change in indexes} - {()})
    keys, distinct_changes = compute_device_keys(list(changes)), list(indexes)
    order = np.lexsort((keys[:, 0], keys[:, 1] % SHARD_COUNT))
    keys, shards = keys[order, 0], keys[order, 1] % SHARD_COUNT
    change_indexes = np.fromiter(map(indexes.__getitem__, changes.values()), np.int64)[order]
    row_count = sum(catalog.device_counts) + len(changes)
    shard_count, start = max(1, SHARD_COUNT * _MAX_COPIED_ROW_COUNT // max(row_count, 1)), 0
    while start < len(keys):
        shard_stop = int(np.searchsorted(shards, shards[start] + shard_count))
        stop = min(start + MAX_RECORD_DEVICE_COUNT, shard_stop)
        first_offsets = np.sort(np.unique(change_indexes[start:stop], return_index=True)[1])
        if len(first_offsets) > MAX_RECORD_CHANGE_COUNT:
            stop = start + int(first_offsets[MAX_RECORD_CHANGE_COUNT])
        rows = np.empty(stop - start, CHANGE_DTYPE)
        rows["shard"], rows["key"] = shards[start:stop], keys[start:stop]
        used, rows["change_index"] = np.unique(change_indexes[start:stop], return_inverse=True)
        is_partial = stop < len(keys) and format_version >= 5
        yield LabelRecord(0, [distinct_changes[i] for i in used], rows.tobytes(), is_partial)
        start = stop


def count_record_devices(record: LabelRecord) -> int:
    return len(record.rows) // CHANGE_DTYPE.itemsize


def validate_label_record(state: LedgerState, record: LabelRecord) -> None:
    """Raise InputError if `record` is malformed, or would take the fleet past a limit."""
    for change in record.changes[:MAX_RECORD_CHANGE_COUNT]:
        # Not in the state machine, since the normal form depends on Python's Unicode tables.
        is_removal = all(label.endswith("=") for label in change)  # Of an incomplete change too.
        if len(change) > (1 + is_removal) * MAX_NAME_COUNT or change != tuple(
            map(parse_label, change)
        ):
            raise InputError(
                f"a change must have at most {MAX_NAME_COUNT} labels in normal form, "
                f"got {change!r:.200}"
            )
    _plan_changes(state, record)


def count_set_changes(state: LedgerState, record: LabelRecord) -> list[tuple[LabelSet, int]]:
    """Return by how many devices `record` would change each label set."""
    counts = _plan_changes(state, record).catalog.count_sets()
    counts.subtract(state.metadata.labels.count_sets())
    return [(labels, count) for labels, count in counts.items() if count]


def has_changes(state: LedgerState, record: LabelRecord) -> bool:
    try:
        plan = _plan_changes(state, record)
    except InputError:
        return False
    previous_indexes = np.concatenate([item.previous["set_index"] for item in plan.shard_changes])
    # A new label set can take the index of the one that it replaces.
    return plan.catalog.label_sets != state.metadata.labels.label_sets or not np.array_equal(
        previous_indexes, plan.set_indexes
    )


def apply_label_record(state: LedgerState, record: LabelRecord) -> bool:
    if record.revision != state.metadata.labels.revision:
        return False
    try:
        plan = _plan_changes(state, record)
    except InputError:
        return False
    rows, start = np.concatenate([change.previous for change in plan.shard_changes]), 0
    rows["release_tag"] = compute_release_tags(state.metadata, rows)
    was_excluded = find_excluded_sets(state)[rows["set_index"]]
    rows["set_index"] = plan.set_indexes
    for change in plan.shard_changes:
        _store_rows(state, change, rows[start : start + len(change.previous)])
        start += len(change.previous)
    state.metadata.labels = plan.catalog
    is_returned = was_excluded & ~find_excluded_sets(state)[plan.set_indexes]
    record_returns(state, int(np.count_nonzero(is_returned)))
    # As after an inclusion. Without a gate, it needed no device, and a running step may read it.
    if is_returned.any() and state.metadata.serving.is_gated and state.format_version >= 5:
        state.metadata.channels.accepted = None
    update_census(state, [change.shard_index for change in plan.shard_changes])
    update_trial(state)
    discard_unused_labels(state.metadata)
    return True


def _decode_rows(record: LabelRecord) -> Rows:
    count, remainder = divmod(len(record.rows), CHANGE_DTYPE.itemsize)
    if remainder or not 0 < count <= MAX_RECORD_DEVICE_COUNT:
        raise InputError(
            f"rows must hold 1 to {MAX_RECORD_DEVICE_COUNT} devices of {CHANGE_DTYPE.itemsize} "
            f"bytes, got {len(record.rows)} bytes"
        )
    rows = np.frombuffer(record.rows, CHANGE_DTYPE)
    shard_steps, keys = np.diff(rows["shard"].astype(np.int64)), rows["key"]
    if np.any((shard_steps < 0) | ((shard_steps == 0) & (keys[1:] <= keys[:-1]))):
        raise InputError("rows must be distinct, and sorted by shard and key")
    if not rows["change_index"].max() < len(record.changes) <= MAX_RECORD_CHANGE_COUNT:
        raise InputError(
            f"changes must have every row's change_index and at most {MAX_RECORD_CHANGE_COUNT} "
            f"items, got {len(record.changes)}"
        )
    return rows


def _plan_changes(state: LedgerState, record: LabelRecord) -> _Plan:
    rows, catalog = _decode_rows(record), state.metadata.labels
    starts = np.flatnonzero(np.diff(rows["shard"])) + 1
    shard_changes = [_find_previous_rows(state, part) for part in np.split(rows, starts)]
    previous_indexes = np.concatenate([item.previous["set_index"] for item in shard_changes])
    pairs, pair_indexes, pair_counts = np.unique(
        previous_indexes.astype(np.int64) * len(record.changes) + rows["change_index"],
        return_inverse=True,
        return_counts=True,
    )
    counts = catalog.count_sets()
    results = []
    for pair, count in zip(pairs.tolist(), pair_counts.tolist(), strict=True):
        set_index, change_index = divmod(pair, len(record.changes))
        results.append(change_labels(catalog.label_sets[set_index], record.changes[change_index]))
        counts[catalog.label_sets[set_index]] -= count
        counts[results[-1]] += count
    used_counts = {labels: count for labels, count in counts.items() if labels and count}
    if used_counts.keys() - set(catalog.label_sets):  # An incomplete change blocks only new sets.
        _validate_limits(catalog, used_counts, is_partial=record.is_partial)
    catalog = _update_catalog(catalog, used_counts)
    indexes = {labels: index for index, labels in enumerate(catalog.label_sets) if labels}
    set_indexes = np.array([indexes.get(labels, 0) for labels in results])[pair_indexes]
    return _Plan(catalog, shard_changes, set_indexes)


def _validate_limits(
    catalog: LabelCatalog, label_sets: Collection[LabelSet], *, is_partial: bool
) -> None:
    try:
        validate_label_sets(label_sets, is_partial=is_partial)
    except InputError as error:
        try:
            validate_label_sets(list(filter(None, catalog.label_sets)))
        except InputError:
            raise InputError(
                f"{error}; an import is incomplete, so repeat it, or undo it with another import"
            ) from None
        raise


def _update_catalog(catalog: LabelCatalog, counts: dict[LabelSet, int]) -> LabelCatalog:
    """Return the next revision. A set that stays in use keeps its index."""
    added = iter(sorted(counts.keys() - set(catalog.label_sets)))
    kept = (labels if labels in counts else next(added, ()) for labels in catalog.label_sets[1:])
    label_sets = [(), *kept, *added]
    return LabelCatalog(catalog.revision + 1, label_sets, [counts.get(x, 0) for x in label_sets])


def _find_previous_rows(state: LedgerState, rows: Rows) -> _ShardChange:
    shard_index = int(rows["shard"][0])
    columns, previous = state.labels.get_columns(shard_index), np.zeros(len(rows), LABEL_DTYPE)
    previous["key"] = rows["key"]
    positions = np.searchsorted(columns["key"], previous["key"])
    is_known = positions < len(columns["key"])
    is_known[is_known] = columns["key"][positions[is_known]] == rows["key"][is_known]
    for name, column in columns.items():
        previous[name][is_known] = column[positions[is_known]]
    return _ShardChange(shard_index, positions, is_known, previous)


def _store_rows(state: LedgerState, change: _ShardChange, rows: Rows) -> None:
    """Replace the shard with a copy that has `rows`, without the rows that say nothing."""
    is_new = ~change.is_known
    # Each inserted row moves the later ones by one position.
    positions = change.positions + np.cumsum(is_new) - is_new
    columns = state.labels.get_columns(change.shard_index)
    for name, column in columns.items():
        columns[name] = np.insert(column, change.positions[is_new], 0)
        columns[name][positions] = rows[name]
    is_kept = columns["set_index"] != 0
    if (release := state.metadata.channels.release) is not None:
        is_kept |= columns["release_tag"] == release.tag
    if not is_kept.all():
        columns = {name: column[is_kept] for name, column in columns.items()}
    state.labels.replace_shard(change.shard_index, encode_shard(columns))
