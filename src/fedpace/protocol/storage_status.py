"""What a node reports about its storage."""

from typing import Literal

import msgspec

# Which copies a requested scan reads. "unverified" also checks that the others still exist.
ScanScope = Literal["all", "unverified"]


class CopyCounts(msgspec.Struct, frozen=True):
    """The whole cluster's retained data, by its copies on reachable nodes."""

    bytes_by_copy_count: list[int]  # For 0, 1, 2, and 3 or more copies.
    single_domain_bytes: int


class RedundancyStatus(msgspec.Struct, frozen=True, kw_only=True):
    node_domains: dict[str, str]
    loss_outcomes: dict[str, str]  # By domain; see `fedpace.ledger.failure_domains.LossOutcome`.
    description: list[str]  # The same in sentences.
    lost_domains: list[str]
    absent_nodes: list[str]  # Their copies belong on other nodes.
    copy_counts: CopyCounts | None  # None: every node has its copies, or no count has finished.
    # The nodes that a cold start needs: three, or two until an absent voter is replaced.
    voters: list[str] = []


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
    copy_counts: CopyCounts | None = None  # On the publisher, while any copy may be missing.
    errors: dict[str, str] = {}  # The latest failure of each maintenance job that is failing.
