"""Tells apart histories that continue from the same records, so that a position names one of them.

A run is the range of records from one start of a node to the next. Its identifier is random, so a
restored copy that reaches a lost sequence number again has another run there.
"""

import bisect
from typing import NamedTuple

import msgspec

from fedpace.ledger.records import SkipVersionsRecord

RUN_ID_BITS = 32
_MAX_RUN_COUNT = 256


class ExportEnd(NamedTuple):
    """The ledger that an import with `--keep-version` continues, and its last versions."""

    import_time_seconds: float
    version: int
    inference_version: int


class RunHistory(msgspec.Struct, forbid_unknown_fields=True):
    runs: list[tuple[int, int]] = []  # The first sequence number and the identifier, oldest first.
    import_time_seconds: float = 0.0  # The wall time of the last import, which identifies it.
    export_end: ExportEnd | None = None
    last_skip: SkipVersionsRecord | None = None

    def add_run(self, sequence: int, run_id: int) -> None:
        self.runs.append((sequence, run_id))
        del self.runs[:-_MAX_RUN_COUNT]

    def find_run_id(self, sequence: int) -> int | None:
        """Return None if `sequence` precedes every known run."""
        count = bisect.bisect_right(self.runs, sequence, key=lambda run: run[0])
        return self.runs[count - 1][1] if count else None
