# Two full standby disks stopped uploads despite an archive

Found by an independent tester (a model), storage.

Only sealed payloads can be archived. The publisher sealed early when its own disk filled, and ignored the others. With a large disk on the publisher, no seal came and uploads stopped for good.

Heartbeats now carry each node's available space, and the publisher uses the least. With the fix, 1,500 of 1,500 uploads were acknowledged. The cost is more seals while any member's disk is nearly full.

Test: `test_full_disk_of_another_node_makes_a_seal_due` in `tests/extents/test_peer_evidence.py`.
