"""What a node reports about its storage."""

from typing import Literal

import msgspec

# Which copies a requested scan reads. "unverified" also checks that the others still exist.
ScanScope = Literal["all", "unverified"]


class StorageStatus(msgspec.Struct, kw_only=True):
    """Counts are of extents, since the node started."""

    free_bytes: int = 0
    used_bytes: int = 0  # Of the file system that holds the files.
    write_bytes_per_second: float = 0.0
    days_until_full: float | None = None  # None: no growth, or the node has just started.
    failing_nodes: list[str] = []  # Holders whose last write from this node failed.
    write_error_count: int = 0  # Writes and fsyncs that failed on this node's disk.
    missing_count: int = 0  # Missing here and not repaired yet; a lower bound while repairing.
    repaired_count: int = 0
    corrupt_count: int = 0  # Copies here that failed their checksum.
    lost_count: int = 0  # No good copy on any node or in the archive.
    is_repairing: bool = True  # The node has not yet confirmed that it holds all that it should.
    # The copies through this record were checked, and any failures counted. None: before 0.3.0.
    verified_sequence: int | None = None
    scrub_count: int = 0  # Completed passes.
    scrub_progress: float = 0.0  # Of the current pass, from 0 to 1.
    deleted_bytes: int = 0
    archived_bytes: int = 0  # Uploaded by this node.
    archived_sequence: int = 0  # The history through this record is in the archive.
    unarchived_seal_count: int = 0
    errors: dict[str, str] = {}  # The latest failure of each maintenance job that is failing.
