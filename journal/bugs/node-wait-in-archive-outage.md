# With erasure, `node wait` failed throughout an archive outage

**Found by:** a lead of an independent tester (a model), storage; reproduced on real processes by a developer (a model).

**How it showed.** With the archive directory missing, all three nodes reported `under_replicated`, and `node wait` timed out. It succeeded once the directory was back.

**Cause.** Erasure, and pruning too, moved the start of replay to a seal whose snapshot the nodes had deleted, and now had to fetch.

| Option | Verdict |
|---|---|
| `node wait` ignores the snapshot | It lists what replay needs from earlier seals, which may never have been archived. A refilled disk could pass without those extents |
| `node wait` relies on the archive if every seal was archived | An `archive` record [does not prove that the object still exists](deletion-trusts-old-archive-record.md) |
| Each seal keeps that list in a permanent extent | A change of format that helps no earlier seal |
| **The holders fetch the start before the record is committed** | Chosen |

The last option was first rejected, because a delay seemed to break the erasure deadline on the nodes. That was wrong: without the snapshot, garbage collection already keeps every file that began before the seal. Once a seal expires that the nodes still have, erasure moves on to it.

**A wrong guess.** Fetching before and after the record seemed enough. The test failed twice in two runs, because a garbage pass deleted the fetched file in between. A node with an archive now holds a file for 5 s after it was asked to verify it.

**Cost.** If a seal's snapshot is on the nodes but the weights that it served are only in an unreachable archive, erasure waits for a later seal, and status says so.

**Test.** `tests/extents/test_replay_start.py`.
