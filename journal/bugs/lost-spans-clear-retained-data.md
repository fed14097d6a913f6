# Erasure zeroed a node's copy of a retained version if a seal's spans were unreadable

**Found by:** a lead of an independent tester (a model), storage; reproduced by a developer (a model), with a store in the test's process.

**How it showed.** An expired model file held the current weights and an archived version that had not expired. With that seal's spans corrupt, the node overwrote that version with zeros.

**Cause.** Unreadable spans counted as an empty list of ranges to keep. Their other readers fall back to the seal's records, or fail.

**Fix.** It reads the records then, through the function that the archive's erasure uses. If those are unavailable, it retries. A seal that has lost both for good does not block erasure.

**Cost.** None while the spans are readable.

**Test.** `test_expired_file_keeps_an_archived_version_until_it_is_erased` in `tests/extents/test_early_erasure.py`.
