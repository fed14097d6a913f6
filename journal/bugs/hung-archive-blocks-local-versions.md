# A hung archive blocked downloads of, and a rollback to, versions on the local disk

**Found by:** an independent tester (a model).

**How it showed.** S3 stopped answering, and devices requested ten archived versions. A sealed version that was never archived then got 503, and a rollback to it failed.

**Cause.** All sealed versions shared eight slots, which the reads of the archive held until their timeout.

**Fix.** Only a version that may be archived and has no local copy takes one of those slots. The others share those of the unsealed versions.

**Cost.** One check for holes in a file for each uncached read of an archived version. On a node that is no voter, a page of seals that is partly archived counts as archived.

**Test.** `test_stalled_read_of_an_archived_version_delays_only_those_without_a_local_copy` in `tests/extents/test_old_versions.py`.
