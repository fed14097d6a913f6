"""Recognizes an administrator's record that changes nothing, and so is no event.

A client repeats a record whose response was lost. A command that has nothing to change logs a pause
record, to void the delayed ones before it.
"""

from fedpace.ledger import records
from fedpace.ledger.records import Record
from fedpace.ledger.state import LedgerState
from fedpace.rollout.labels import has_changes


def is_repetition(state: LedgerState, record: Record) -> bool:
    """`state` is that before `record`."""
    metadata = state.metadata
    match record:
        case records.PauseRecord():
            return record.is_paused == metadata.is_paused
        case records.LabelRecord():
            return not has_changes(state, record)
        case records.CredentialsRecord(current_key_id, minimum_key_id, generations):
            return (
                # An import logs an empty record for its new root key.
                bool(current_key_id or minimum_key_id or generations)
                and current_key_id <= metadata.current_key_id
                and minimum_key_id <= metadata.minimum_key_id
                and all(
                    generation <= metadata.minimum_generations.get(subject, 0)
                    for subject, generation in generations.items()
                )
            )
    return False
