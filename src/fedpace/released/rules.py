"""How each earlier format's state machine differs from that of the next format."""

import math
from collections.abc import Collection

from fedpace.ledger import records
from fedpace.ledger.records import Extent, Record, VersionEntry
from fedpace.ledger.rows import Rows
from fedpace.ledger.rules import Rules
from fedpace.ledger.state import LedgerState, Metadata
from fedpace.ledger.updates import UpdateNumbers


class Format3Rules(Rules):
    """Release 0.3.0. Nodes also apply these rules during a rolling upgrade from it."""

    def select_sketched_numbers(
        self, state: LedgerState, numbers: UpdateNumbers, rows: Rows
    ) -> UpdateNumbers:
        return numbers[:0]

    def observe_updates(
        self, state: LedgerState, record: records.PublicationRecord, rows: Rows
    ) -> None:
        """There is no census."""


class Format2Rules(Format3Rules):
    """Release 0.2.0."""

    def get_max_update_norm(self, metadata: Metadata) -> float:
        return math.inf

    def is_event(self, metadata: Metadata, record: Record) -> bool:
        return True

    def count_versions_after(self, metadata: Metadata, version: int) -> int:
        return metadata.version - version

    def is_restorable(self, metadata: Metadata, version: int) -> bool:
        return version >= metadata.pruned_version

    def list_archives_after_import(self, metadata: Metadata) -> list[str]:
        return metadata.former_archive_urls


class Format1Rules(Format2Rules):
    """Release 0.1.0."""

    counts_data_usage = False
    keeps_policy_state_at_rollback = False

    def select_kept_segments(
        self, metadata: Metadata, pending_ids: Collection[int]
    ) -> dict[int, Extent]:
        first_id = min(pending_ids, default=math.inf)
        return {key: extent for key, extent in metadata.segments.items() if key >= first_id}

    def select_restart_weights(self, entry: VersionEntry) -> records.StoredWeights:
        return entry.training

    def select_imported_entry(
        self, metadata: Metadata, record: records.RestoreRecord, entry: VersionEntry
    ) -> VersionEntry:
        return entry


RELEASED_RULES = {1: Format1Rules(), 2: Format2Rules(), 3: Format3Rules()}
