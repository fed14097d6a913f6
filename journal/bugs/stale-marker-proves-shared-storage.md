# Stale markers made private directories count as one shared archive

**Found by:** a lead of an independent tester (a model), storage; reproduced on real processes by a developer (a model).

**How it showed.** Three nodes restarted, each with its own copy of the archive directory at the same path. They went on archiving without any problem in status. Of 60 new payloads the three directories then held 60, 36 and 20.

**Cause.** `marker-NODE` never expired, so a copied one counted as another node's write.

**Fix.** From format 3 on, the proof is a marker with another node's current incarnation and host. The check waits two seconds for it. An idle node writes one while a gap is open. A marker for each seal was rejected, since they would accumulate in a bucket that allows no deletion.

**Cost.** One small object for each start of a node. After a restart, archiving needs a second node that can write to the archive.

**Tests.** `test_directory_that_the_nodes_do_not_share_is_not_trusted` and `test_gap_is_filled_without_a_seal_after_every_node_has_restarted` in `tests/extents/test_archive.py`.

A copy that is made under running nodes has [its own fix](archive-copied-under-running-nodes.md), which also replaced the idle nodes' markers.
