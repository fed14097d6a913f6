# With erasure, `node wait` fails throughout an archive outage (open)

**Found by:** a lead of an independent tester (a model), storage; reproduced on real processes by a developer (a model).

**How it showed.** With the archive directory missing, all three nodes reported `under_replicated`, and `node wait` timed out. It succeeded once the directory was back.

**Cause.** Erasure does not wait for the archive. It moves the start of replay to a seal whose snapshot the nodes have deleted, and must now fetch.

**Why it is open.** That snapshot also lists what replay needs from earlier seals, which may never have been archived. If `node wait` ignored it, a refilled disk could pass without those extents. Delaying erasure instead would break its deadline on the nodes. Neither was built.

A third option was considered, and not built: a field of the state that says whether any seal was pruned unarchived, so that `node wait` could otherwise rely on the archive. But an `archive` record [does not prove that the object still exists](deletion-trusts-old-archive-record.md), least of all in an outage, and `node wait` permits the loss of the next disk.

**Test.** The expected failure `test_node_has_all_copies_after_an_erasure_in_an_archive_outage` in `tests/extents/test_erasure.py`.
