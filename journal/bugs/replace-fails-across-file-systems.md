# `node replace` failed for a node on its own file system

**Found** by an independent tester (a model), recorded histories.

**Symptom.** With a disk mounted at `DIR/node3`, every `node replace` ended with "Invalid cross-device link". Nothing was lost.

**Cause.** The command renamed the node's data into `DIR/retired/`.

**Fix.** If that is on another file system, the data goes to `DIR/NAME/retired/`. If `data/` is itself the mount point, the error says so. No other rename leaves its parent directory.

**Rejected, by reasoning only.** Copying the data, which can fill the other disk and is not atomic.

**Cost.** The retired data takes space on the node's disk until the operator deletes it.

**Test.** `tests/deployment/test_retired_data.py`. No test covers the message for a mount point.
