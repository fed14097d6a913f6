# Turning erasure on made intact disks report corruption

**Found by:** independent tester (a model), storage.

**How it showed.** With an archive and history older than the new age, every node showed `disk_errors`.

**Cause.** An expired model file with live weights was cleared around them, including versions that were archived but not pruned. The archive's scrubber then read those zeros.

**Fix.** The ranges of unpruned seals are kept, and cleared once their seal is pruned. Postponing the whole file was rejected, since it would delay the erased versions in it.

**Cost.** Before it clears a file, a node reads the spans of the archived, unpruned seals; not measured.

**Test.** `test_expired_file_keeps_an_archived_version_until_it_is_erased` in `tests/extents/test_early_erasure.py`.
