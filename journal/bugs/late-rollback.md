# A rollback could take effect long after its command had failed

**Found by:** an independent tester (a model), as a lead. The ledger developer (a model) confirmed it with a mocked read, not with a real archive.

**How it showed.** The handler committed the rollback after a read of five minutes. The command gives up after 20 s.

**Cause.** The handler outlives its client, and had no deadline.

**Fix.** It refuses if reading the version took over 60 s.

**Cost.** A rollback fails while the archive is that slow. Within that minute, or if the write or the commit is what hangs, a command that timed out remains indeterminate.

**Test.** `test_rollback_is_abandoned_after_a_hung_read` in `tests/server/test_rollback_retries.py`.
