# After a recovery, the archive no longer revealed a restored disk

**Found by:** independent tester (a model), backup and recovery.

**How it showed.** A node that had been recovered with `--keep-archive` started from an old disk snapshot, and served version 1003 after 1011, although its archive had the later history.

**Cause.** The check read only the archived snapshot with the highest incarnation. That was one of the abandoned history, which it then ignored.

**Fix.** It skips the processes whose snapshots belong to another import.

**Cost.** One more read for each such process, at a start.

**Test.** `tests/extents/test_archived_state.py`.
