# Many updates from a probe stopped publication for good

**Found by:** an independent tester (a model), limits.

**How it showed.** 100,000 pending updates from one probe were never resolved, also after a restart. Only a rollback, which rejects them, helped.

**Cause.** The limit of 140,000 updates per version assumed nine bytes each. An update from a probe takes up to seven more, so the record exceeded the log's 1.4 MB, and every retry selected the same updates.

**Fix.** `aggregation/record_size.py` computes the size before the step, with the decisions and the sketches, and leaves the newest updates pending. Measuring the finished record instead would repeat the sums of 100,000 payloads. Replay reads the selection from the record, so this needs no format.

**Cost.** Above about 85,000 updates from probes, the rest wait for one more version; see [the remainder's deadline](split-version-misses-deadline.md).

**Test.** `test_many_updates_from_a_probe_are_resolved_in_records_that_fit` in `tests/aggregation/test_containment.py`.
