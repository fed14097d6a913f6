# A repaired part made its neighbor look corrupt

**Found by** the fault suite, in the first whole run after seals got filters: `failed_writes.cluster`, `node_wait` and `administration.pruning`.

**How it showed.** A node that had been paused, or had lost its disk, logged `local copy is corrupt` for a seal's receipts, and counted that in its status. Its disk was intact, and the copy was then repaired.

**Cause.** A lookup reads one bucket or filter of the receipts, and a failed read queued that part for repair. Writing it into a hole fills the rest of its last block with zeros. A small seal's filter, of 496 to 816 bytes here, lies wholly in that block. The extent then had no hole and the wrong checksum, which defines corruption. Until the repair, a count of copies also included it. A snapshot's metadata is such a part too.

**Fix.** A read that finds a hole in a `ledger` or `snapshot` file queues no repair. The record's own entry in the queue, or the running walk, normally fills it with the whole extent. If it remains, the node requests a walk, at most once a minute for each file. A corrupt part without a hole is still repaired by itself.

**Rejected, by reasoning only.** Taking zeros for unwritten bytes would hide real damage. Padding each part to a block would add about an eighth to the receipts. Remembering the partial writes would not survive a restart.

**Cost.** After such a file is deleted by hand, its repair waits for a walk.

**Test.** `test_read_of_a_missing_part_restores_its_whole_extent` in `tests/extents/test_replica_scan.py`.
