# `node remove` trusted copies that nobody had read

Recorded as a limit by the storage developer (a model), in the fix of [`node wait`](node-wait.md).

The command checked the other nodes' verified copies only for holes. If those had become corrupt since, the removed node had the last intact copy, and only an operator who kept its disk could recover it.

The other nodes now read all their copies before the node leaves, and repair them from it if necessary. The limit of 90 s that had prevented this applies only to the first, quick check; the full read has the command's `--timeout`.

**Cost.** A removal without `--force` takes as long as `node wait`, in addition. Not measured.

**Test.** `test_removal_has_the_other_nodes_read_their_copies_first` in `tests/deployment/test_departure.py`. `tests/deployment/test_readiness.py` shows that such a scan repairs a changed byte.
