# A seal's reused blocks were queued for repair

**Found by:** an independent tester (a model), code review. A test confirmed the queueing; no large fleet was run.

**How it showed.** Each holder queued every block that an incremental seal shares with the previous one. Until it had read them, they counted as missing, which can raise `under_replicated`.

**Cause.** A node expects a recent write for each extent of a new record.

**Fix.** It leaves out those of the previous seal.

**Cost.** None. The trim still reads every block back.

**Test.** `test_reused_block_is_not_queued_for_repair` in `tests/extents/test_shared_blocks.py`.
