# A delegated record that was applied during its payload's write raised KeyError

**Found by** a review (a model) of [delegation](../sites.md), and reproduced on real stores.

**Cause.** The allocator assumed that a payload's record follows its append. A delegate commits the record after its own fsync, although its confirmation may be late or lost. Applying the record removed the extent from the outstanding ones. An append that then failed removed it again, and the `KeyError` would have ended the segment writer and its process. One that succeeded added it back, which kept its file open for 5 s.

Also, if two other holders completed the write before the writer's own disk, the record was delegated after its ordinary commit. That copy adds no update. But the delegate may have forgotten the write by then, and its timeout turns delegation off for 5 s.

**Fix.** `finish_range` ignores an extent whose record has been applied, and an attempt that has ended reports no local copy.

**Examined without a finding,** by reading:

| Question | Why not |
|---|---|
| Can a record name a payload that is not durable? | The writer's fsync of every chunk precedes the call, and the delegate's precedes the append. A payload's range is never reused, so a remembered write has the same content. The peer's identity is checked |
| Can a receipt precede the ledger's second domain? | Both kinds of commit end in `confirm_applied_records` |
| Can an update be applied twice? | A second record, however late, has a base version that is not above the device's last. Its receipt is read from the state |
| Can a check-in be stale? | Barriers join only ordinary batches. A delegated commit satisfies only `confirm_quorum`, which only readiness uses |

**Test.** The last two in `tests/extents/test_writes.py`.
