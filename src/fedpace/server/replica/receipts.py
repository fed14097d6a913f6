"""Finds the outcome of an update, in memory or in sealed history."""

from typing import Any

import numpy as np

from fedpace.history.seal_reader import SealReader
from fedpace.ledger.devices import Device
from fedpace.ledger.state import LedgerState
from fedpace.ledger.updates import Outcome
from fedpace.protocol.messages import Receipt


async def find_update(
    state: LedgerState, seal_reader: SealReader, device: Device | None, base_version: int
) -> np.void | None:
    """Return the row of an accepted update. `device` must have been read from `state` just now."""
    if device is None or base_version > device.history.base_version:
        return None
    updates = state.updates
    if base_version == device.history.base_version and device.last_update >= updates.first_number:
        return updates.get_row(device.last_update)  # The receipt of an upload just accepted.
    # The table and the seal list are read before any await, so a new seal cannot hide the row.
    if chain := updates.get_chain(device.last_update, base_version):
        if chain[-1]["base_version"] == base_version:
            return chain[-1]
        if chain[-1]["previous_base_version"] < base_version:
            return None
    if (row := updates.find_retained_row(device.device_index, base_version)) is not None:
        return row
    seals = list(state.seals)
    # A device that retries has not moved on, so a retry concerns its last update.
    number = device.last_update if base_version == device.history.base_version else -1
    return await seal_reader.find_receipt(seals, device.device_index, base_version, number)


def build_pending_receipt(base_version: int, digest: bytes, current_version: int) -> Receipt:
    return Receipt("pending", base_version, digest.hex(), current_version, "check_in")


def build_receipt(row: np.void, state: LedgerState) -> Receipt:
    current_version = state.version
    fields: Any = row.item()
    _, base_version, digest, outcome, version, weight = fields[:6]
    if outcome == Outcome.PENDING:
        return build_pending_receipt(base_version, digest, current_version)
    return Receipt(
        Outcome(outcome).get_status(),
        base_version,
        digest.hex(),
        current_version,
        "check_in",
        version=version,
        staleness=state.metadata.get_staleness(base_version, version - 1),
        weight=weight if outcome == Outcome.APPLIED else None,
        reason=Outcome(outcome).get_reason(),
    )
