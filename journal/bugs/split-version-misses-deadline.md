# Updates that did not fit a record waited for a second interval

**Found by:** an independent tester (a model), large fleets.

**How it showed.** 120,000 devices uploaded on a probe within one interval of 120 s. The version resolved 85,899, and the others waited up to 215 s, against the 135 s of guarantees 5 and 16.

**Cause.** The [limit on the record's size](oversized-publication-record.md) leaves the newest updates pending, but a version was due at once only from 140,000 on.

**Fix.** While a probe can be a base version, a version is due at once from 80,000 pending updates, which always fit.

**Rejected.** Counting the interval from the oldest pending update. One whose payload is unreadable stays pending for an hour, and would make versions due without any interval.

**Cost.** Such a burst overrides `minimum_interval_seconds` at 80,000 instead of 140,000. The half that a failing step leaves pending still waits for the next version, with the problem `publication_failing`.

**Test.** `test_updates_from_a_probe_are_due_before_they_exceed_one_record` in `tests/aggregation/test_containment.py`.
