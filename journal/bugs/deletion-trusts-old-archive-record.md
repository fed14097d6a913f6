# The nodes deleted the last copies of an object that was damaged after archiving

**Found by:** a lead of an independent tester (a model), storage; reproduced on real processes by a developer (a model).

**How it showed.** On three nodes with a slow scrubber, 30 payload objects were deleted or zeroed while their files were still open. After a restart the nodes deleted those files. 59 of 60 payloads were lost, status had no problem, and `verify` failed.

**Cause.** Garbage collection took the seal's `archive` record as proof of a copy, however old that record was.

**Fix.** A node deletes a file that an archived, unpruned seal refers to only right after reading those extents from the archives with their checksums. A failure logs a gap, so the publisher archives the file again. Where no gap can be logged, or it does not help, the node keeps the file and reports `maintenance_failing`. An outage logs no gap. The reads are a separate job, so a hung archive does not delay pruning or erasure, and they write nothing, so they work on a full disk. A file that an operator restores on a stopped node is covered too, even before the scrubber has noticed the loss. In the same run, all 60 payloads then reached the archive again.

An independent checker (a model) found two faults in the first version, both with a hung earlier archive. Garbage collection did the deletion, if the read was under 30 s old, but its passes took longer, so it deleted nothing. The verifier now deletes the file itself. And each file of that archive cost a timeout of 60 s; after an error, the verifier now reads only the current archive for ten minutes, so the other files are uploaded there.

Comparing the local file with the objects would need no records, but cannot tell uncommitted bytes from a lost object.

**Cost.** Each holder reads its files once from the archive: three more reads of every byte in a cluster, and one on an embedded node. It decodes each seal's records again. After a start, the first deletion waits for the spans of all unpruned archived seals. Files that were archived just before an outage stay until it ends. None of this was timed.

**What it does not do.** Pruned data is deleted without a read. Damage after the last deletion is still a loss.

**Tests.** `test_deletion_of_an_archived_file_leaves_an_intact_copy` and the five tests after it, in `tests/extents/test_archive_faults.py`.
