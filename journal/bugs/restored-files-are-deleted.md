# After a large loss in the archive, a node deleted the restored files

**Found by:** a lead of two independent testers (models); reproduced by the storage developer (a model).

**How it showed.** The archive lost over 1,000 extents. Of the files that the operator restored by the runbook, only the first ones reached the archive, and the node deleted the rest.

**Cause.** The scrubber stopped once status counted 1,000 lost extents, which one file can hold. The other files had no gap in the ledger, so they counted as archived.

**Fix.** Past that count, the scrubber still logs one gap for each file and seal. It stops at 1,000 gaps, so that it cannot use up the ledger's 1,024 and stop the archiver. A larger loss is restored in several passes, as the runbook says.

The archiver's own limit was tested too: it waits there, deletes nothing, and resumes once the files are back.

**Cost.** After a large loss, more gaps are logged and retried; not measured.

**Tests.** `test_backups_replace_more_lost_objects_than_status_counts` and the next in `tests/extents/test_archive.py`.
