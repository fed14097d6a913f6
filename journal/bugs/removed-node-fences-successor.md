# A removed node fenced its successor on the same host

**Found by:** an independent tester (a model), as a lead. The ledger developer (a model) reproduced it on a real cluster.

**How it showed.** A fourth node was removed, and added again on the same host with other ports. When its old directory was started too, it kept running and began new incarnations under that name.

**Cause.** A node recognized its replacement only by another host.

**Fix.** A node that is no voter also compares its `peer_port` with the ledger's.

**Cost.** Such a node also stops if `peer_port` was edited in its `node.toml`. After undoing that, delete `data/replaced`.

**Test.** `test_removed_node_does_not_fence_its_successor_on_the_same_host` in `tests/deployment/test_membership.py`.
