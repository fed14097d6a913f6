# A slow download kept an erased version available to new requests

**Found by:** an independent tester (a model).

**How it showed.** While one download of an old version was in progress, 10 of 10 new requests for it got 200 after its erasure.

**Cause.** A change of the view emptied a worker's cache, but not the old versions that it was still sending. A response that was fetched just before such a change could also be cached after it.

**Fix.** An entry answers new requests only in the view in which it was fetched. Otherwise the worker asks the ledger process again, and still shares the bytes. All ten requests then got 410. A download that has begun still finishes.

In the first version, a change of the view during a fetch made every waiting download fetch its own copy, as an independent checker (a model) found. They now share that fetch if they arrived in its view, and otherwise the next one.

**Cost.** One more fetch of such a version for each change of the view.

**Test.** `test_unfinished_download_does_not_keep_a_pruned_version_available` in `tests/server/test_pruned_downloads.py`.
