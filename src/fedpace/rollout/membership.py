"""Which devices are in the canary channel, and which are excluded from training."""

import functools
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from fedpace.ledger.devices import compute_device_key
from fedpace.ledger.key_index import DeviceKey, IntegerColumn
from fedpace.ledger.rows import Rows
from fedpace.ledger.state import LedgerState, Metadata
from fedpace.protocol.labels import (
    MAX_LABEL_SET_COUNT,
    LabelSet,
    Selector,
    fold_label,
    parse_selector,
)
from fedpace.rollout.state import Release

EVERY_DEVICE = "100%"


def compute_position(key_high: int | IntegerColumn) -> float | NDArray[np.float64]:
    """Return a number in [0, 1). A share selects the devices below it.

    The census samples by the key's lowest bits, so the two choices are independent.
    """
    return ((key_high >> 32) + 2**31) / 2**32


@functools.lru_cache(maxsize=4 * MAX_LABEL_SET_COUNT)  # Each check-in asks during a release.
def get_share(selectors: tuple[str, ...], labels: LabelSet, format_version: int) -> float:
    """Return the share of the devices with `labels` that any of `selectors` matches."""
    labels = _fold_labels(labels, format_version)
    return max(
        (item.get_share(labels) for item in _parse_selectors(selectors, format_version)),
        default=0.0,
    )


def _fold_labels(labels: LabelSet, format_version: int) -> LabelSet:
    """Before format 5, a selector matches only a label with the same normal form."""
    return tuple(map(fold_label, labels)) if format_version >= 5 else labels


def _parse_selectors(texts: Sequence[str], format_version: int) -> list[Selector]:
    return [
        item._replace(labels=_fold_labels(item.labels, format_version))
        for item in map(parse_selector, texts)
    ]


def is_selected(state: LedgerState, selectors: Sequence[str], key: DeviceKey) -> bool:
    labels = state.metadata.labels.label_sets[state.labels.find_row(key)[0]]
    return bool(
        compute_position(key[0]) < get_share(tuple(selectors), labels, state.format_version)
    )


def find_release(state: LedgerState, key: DeviceKey) -> Release | None:
    """Return the release if the device is in the canary channel."""
    if (release := state.metadata.channels.release) is None:
        return None
    set_index, tag = state.labels.find_row(key)
    labels = state.metadata.labels.label_sets[set_index]
    share = get_share(tuple(release.stages), labels, state.format_version)
    return release if tag == release.tag or compute_position(key[0]) < share else None


def compute_release_tags(metadata: Metadata, rows: Rows) -> NDArray[np.uint16]:
    """Return the tags with which these label rows keep their channel under any other labels."""
    if (release := metadata.channels.release) is None:
        return np.zeros(len(rows), np.uint16)
    shares = compute_shares(metadata, release.stages)[rows["set_index"]]
    is_member = compute_position(rows["key"]) < shares
    is_member |= rows["release_tag"] == release.tag
    return np.where(is_member, release.tag, 0).astype(np.uint16)


def is_excluded(state: LedgerState, key: DeviceKey) -> bool:
    selectors = state.metadata.settings.jobs.excluded
    return bool(selectors) and is_selected(state, selectors, key)


def find_excluded_sets(state: LedgerState) -> NDArray[np.bool_]:
    """Return which of the catalog's label sets `jobs.excluded` selects."""
    return compute_shares(state.metadata, state.settings.jobs.excluded) > 0


def can_validate_for_gate(state: LedgerState, device_id: str) -> bool:
    """A device compares a candidate with its own version, and the gate needs the stable one."""
    if state.metadata.channels.release is None and not state.metadata.settings.jobs.excluded:
        return True
    key = compute_device_key(device_id)
    return find_release(state, key) is None and not is_excluded(state, key)


def compute_shares(metadata: Metadata, selectors: Sequence[str]) -> NDArray[np.float64]:
    """Return `get_share` for each label set of `metadata.labels`."""
    label_sets, format_version = metadata.labels.label_sets, metadata.format_version
    shares = np.zeros(len(label_sets))
    for selector in _parse_selectors(selectors, format_version):
        indexes = _index_labels(tuple(label_sets), format_version)
        match_counts = np.zeros(len(shares))
        for label in selector.labels:
            match_counts[indexes.get(label, [])] += 1
        shares = np.maximum(shares, selector.share * (match_counts == len(selector.labels)))
    return shares


@functools.lru_cache(maxsize=1)
def _index_labels(label_sets: tuple[LabelSet, ...], format_version: int) -> dict[str, list[int]]:
    indexes: dict[str, list[int]] = {}
    for index, labels in enumerate(label_sets):
        for label in _fold_labels(labels, format_version):
            indexes.setdefault(label, []).append(index)
    return indexes
