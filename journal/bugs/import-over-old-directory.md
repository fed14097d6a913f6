# An import that was copied over the old directories was ignored

**Found by:** independent tester (a model), operations.

**How it showed.** The nodes served the old ledger instead of `--next-version`, with no problem in the status.

**Cause.** A log that exists is never created again, and the node then deleted the first state as consumed.

**Fix.** The first start records the digest of its first state before it opens the log. A first state beside a log without that record refuses the start, before anything is changed. Replacing the old log automatically was considered and dropped: it may be the only copy of acknowledged updates.

**Cost.** A node whose first start was interrupted under an earlier release is refused too; the error says how to continue.

**Test.** `test_import_copied_over_an_old_directory_refuses_the_start` in `tests/server/test_import.py`.
