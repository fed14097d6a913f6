# A retried rollback reported a failure after it had succeeded

**Found by:** an independent tester (a model), as a lead. The ledger developer (a model) reproduced it on a real node.

**How it showed.** With `max_staleness=1`, a request that was repeated a few versions later returned no version. The command reports that as "another change overtook the rollback".

**Cause.** The node searched only the versions in memory, from which a seal removes the stale ones.

**Fix.** It also searches the timeline's events, which keep the last 50 rollbacks from format 2 on.

**Cost.** None.

**Test.** `test_retry_finds_a_rollback_that_is_older_than_max_staleness` in `tests/server/test_rollback_retries.py`.
