"""Keeps the devices that `jobs.excluded` selects out of versions and out of the census.

They are told to wait, so the census would otherwise take their silence for an outage, and hold the
served model. It follows them again, as new devices, from their first update after the exclusion.
"""

from collections.abc import Iterable

import numpy as np
from numpy.typing import NDArray

from fedpace.ledger.devices import compute_device_key
from fedpace.ledger.rows import Rows
from fedpace.ledger.state import LedgerState
from fedpace.rollout.label_table import SHARD_COUNT
from fedpace.rollout.membership import find_excluded_sets, is_excluded
from fedpace.serving.census import panel
from fedpace.serving.census.state import Trait


def find_excluded_updates(state: LedgerState, rows: Rows) -> NDArray[np.bool_]:
    if not state.settings.jobs.excluded:
        return np.zeros(len(rows), np.bool_)
    devices = state.devices.get_rows()[rows["device_index"]]
    keys = zip(devices["key_high"].tolist(), devices["key_low"].tolist(), strict=True)
    return np.array([is_excluded(state, key) for key in keys], np.bool_)


def update_census(state: LedgerState, shard_indexes: Iterable[int] = range(SHARD_COUNT)) -> None:
    """Remove the excluded devices of these label shards from the panel."""
    metadata = state.metadata
    if not metadata.settings.jobs.excluded:
        return
    is_set_excluded = find_excluded_sets(state)
    # The panel lacks the part of a key that selects its shard.
    keys = panel.get_rows(metadata.census)["key"].copy()
    is_removed = np.zeros(len(keys), np.bool_)
    for shard_index in shard_indexes:
        if len((columns := state.labels.get_columns(shard_index))["key"]):
            positions = np.minimum(np.searchsorted(columns["key"], keys), len(columns["key"]) - 1)
            is_match = columns["key"][positions] == keys
            is_removed |= is_match & is_set_excluded[columns["set_index"][positions]]
    panel.remove_devices(metadata.census, is_removed)
    if metadata.format_version >= 5:
        _discard_excluded_refusal(state)


def _discard_excluded_refusal(state: LedgerState) -> None:
    """Excluded validators cannot take a refusal back, so the timeout applies to them again."""
    gate, rows = state.metadata.serving, panel.get_rows(state.metadata.census)
    if (
        gate.have_validators_refused
        and gate.validator_contacts
        and not panel.has_trait(rows, Trait.VALIDATES).any()
        and all(is_excluded(state, compute_device_key(item)) for item in gate.validator_contacts)
    ):
        gate.have_validators_refused = gate.has_found_harm = False
