# A full archive stopped the erasure that would free it

**Found by:** independent tester (a model), backup and recovery.

**How it showed.** A bucket over its quota refused writes and accepted deletions, but nothing more was erased from it.

**Cause.** Before any deletion, a pass copies the weights at the start of replay into their own object, and a sweep may write an owner marker. Either error ended the pass.

**Fix.** Such an error keeps only the objects that depend on that write. The next sweep retries, and status reports the error until then.

**Cost.** None.

**Test.** `tests/extents/test_erasure_deadline.py`. The marker's path has no test.
