# The scrubber ignored an archived object that it could not read

**Found by:** an independent tester (a model), storage.

**How it showed.** Reads of four archived objects failed with EIO. Status had no problem, the nodes later deleted their three good copies, and `verify` failed. Separately, after the archive lost its markers, an idle cluster filled no gap.

**Cause.** The scrubber logged a gap for a repairable extent only after a wrong checksum, and took any other error for an outage. An idle node wrote its marker only once.

**Fix.** Any failed read of an extent that a node still has logs a gap, so the nodes keep the file until it is archived again. While there is a gap, each node rewrites its marker every minute.

**Cost.** A scrub during an outage can cause such files to be uploaded again. A permanent gap costs one small write per node and minute.

**Test.** `test_unreadable_object_is_replaced_while_a_node_has_a_copy` and the test after it, in `tests/extents/test_archive.py`.
