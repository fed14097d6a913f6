# `network_and_power` failed at random with "target is busy"

**Found by:** a full run of the fault tests (a model).

**How it showed.** `umount` failed after a power loss, so the node was never restarted and check 16 failed. The run also reported that version 14 was not downloadable.

**Cause.** The harness killed a node's processes, and then listed them again to wait for their exit. Children whose parent had already exited were missing from that list. A loop of power losses under load reproduced it in 2 of the first 24: the holders were killed workers, and once etcd too, that had not finished exiting. Two seconds later `umount` succeeded, so the product leaves no orphan.

The download was a consequence. The harness expects every node to run after the load, and does not retry. Replaying its random choices on that history showed that it had sent the request to the stopped node.

**Fix.** `Node.stop` also waits for the processes that existed at each earlier signal. No limit changed, and `umount` is not retried. A failed download now names its node and status.

**Cost.** None.

**Test.** `test_stop_waits_for_a_child_that_outlives_the_killed_server` in `tests/faults/test_injection.py`.
