# One unreadable object stopped archiving, the scrub and the filling of gaps

**Found by:** leads of an independent tester (a model), storage; a developer (a model) reproduced the first two on real processes, with objects of mode 0, and found the others in the code.

| How it showed | Fix |
|---|---|
| A seal whose uploaded object had become unreadable never completed | The object is uploaded again |
| Each scrub ended at an unreadable object that no node had, so a later corrupt one was not reported | The scrub continues while the current archive answers. Up to 256 such reads are retried separately, and reported as `archive_recheck` |
| A gap with such an object blocked all later gaps | The others are filled first, and the error is then reported |
| A read failed although a second object had the same bytes | It tries each object |

**Cause.** Every error of a read counted as an outage of the whole archive.

**Cost.** A transient error can cause one more upload. In an outage of an earlier archive, a scrub fails 256 reads before it ends.

**Tests.** The three tests that use `make_unreadable`, in `tests/extents/test_archive_faults.py`.
