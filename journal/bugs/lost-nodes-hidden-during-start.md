# A cold start ignored `lost-nodes` after a failed attempt

Found by a developer (a model), when `test_pair_with_an_empty_disk_starts_once_the_others_are_declared_lost` timed out once.

**Cause.** A voter reported its file `lost-nodes` only while it had no etcd process. An attempt that finds that it needs a verification leaves its first member starting. The next attempts therefore asked for the lost nodes again, until that member's timeout: 30 s, and twice as long each time. Only every other attempt verifies, so that repeated at random.

**Fix.** A starting member reports the file too.

**Cost.** None.

**Test.** `test_starting_member_reports_the_nodes_that_are_declared_lost` in `tests/log/etcd/test_voter_changes.py`.
