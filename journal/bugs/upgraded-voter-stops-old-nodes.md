# An upgraded voter's promotion stopped every node of 0.4.0

Found by an independent tester (a model), checking the fixes of the cluster. It was never released.

A node that is about to vote announces the roster in a record. It has no replica yet, so it encoded the record in the newest format that it knew. That was harmless until format 5 was opened. In a rolling upgrade, a restart of over 5 s then made every node of 0.4.0 exit on that record, and again at each start.

The record now always has format 4, the first that has voters. It is the only record that is appended without the replica. The test of the rolling upgrade missed it because its restarts are shorter than the removal of a voter.

It costs nothing.

**Test.** `tests/compatibility/test_voter_record.py`.
