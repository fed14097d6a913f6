# The nodes deleted their good copies of a corrupt archive object

**Found by:** a lead of an independent tester (a model), storage; reproduced on real processes by a developer (a model).

**How it showed.** Five objects of an embedded node's open model file were zeroed. Ten seconds of scrubbing reported nothing, the node deleted the file after a restart, and 19 extents were lost. In a cluster, two objects were zeroed while their seal waited for a stopped node's share, and 5 payload extents were lost. `verify` failed in both cases.

**Cause.** The scrubber read from any source, the local disk first. The node that completes a seal compared only the objects' names and lengths. A test also showed that a truncated object counted as an outage for as long as its listing was cached.

**Fix.** The scrubber reads the archives alone. If they lack an extent that a node has, it logs a gap, so the nodes keep the file and the publisher archives it again. The node that completes a seal verifies each object's checksum, and uploads a corrupt one again. A failed read discards the cached listing.

**Cost.** Each object is read at least once more, by one node for a whole seal. The effect on the archive's throughput was not measured.

**Tests.** `test_corrupt_object_is_replaced_while_a_node_has_a_copy`, `test_object_that_is_damaged_before_its_seal_is_complete_is_archived_again` and `test_truncated_object_is_not_a_permanent_outage` in `tests/extents/test_archive.py`.

Damage after the seal is complete has [its own fix](deletion-trusts-old-archive-record.md).
