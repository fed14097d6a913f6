# A partitioned publisher deleted new history from the archive

**Found by:** independent tester (a model), storage.

**How it showed.** Ledger time was ahead of the archive's clock by more than `erase_after_days`. The publisher was cut off from its peers, but not from the archive. All 40 payloads that the others archived meanwhile were deleted. Without the partition, every node reported corrupt extents.

**Cause.** The sweep deletes an own object that is old by its modification time and that no retained seal names. It used a stale state for the second test. The nodes compared their own files' modification times with ledger time too, and cleared archived models early.

**Fix.** The sweep passes a read barrier after it has listed the archive, so its state has the seal of every listed object. A node adds the lead of ledger time to a modification time, as of its first reading. A checker (a model) showed that recomputing that lead fails once the clock is corrected.

**Cost.** A node without a quorum does not sweep. After a jump to a wrong clock, a stopped writer's open file from before it ages from its converted time. Objects that an import dropped are still dated by the archive's clock alone.

**Tests.** The first two in `tests/extents/test_early_erasure.py`.
