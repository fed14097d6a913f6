# `node wait` passed while the nodes had the only copies of an archive gap

**Found by:** a lead of an independent tester (a model); reproduced on real processes by a developer (a model).

**How it showed.** The archive lost its payload objects, and was read-only. The nodes kept those files. Each node then lost its files in turn, as soon as `node wait` succeeded, and 60 extents were lost.

**Cause.** A walk repairs only what follows the last archived seal, so a new disk gets no file of a gap.

**Failed attempt.** Counting the gap only in `missing_count` lost as many, since `node wait` does not read that.

**Fix.** The publisher reports `is_repairing` and `under_replicated` while it can read a gap's extents and has not archived them, so `node wait` waits. Refilling the gaps' files was rejected: after a large loss in the archive, up to 1,000 files would return to the nodes.

At first, a scrub during a mere outage still logged gaps, which would now have blocked `node wait` until its end. It logs none while the current archive does not answer (`test_scrub_during_an_outage_logs_no_gap`).

**Cost.** A rolling restart waits for such a gap too.

**What it does not do.** It cannot cover a loss that no read has noticed yet, or one without a gap, as before format 3. A gap counts from the publisher's next attempt to fill it, and only while `archive_url` is set.

**Test.** `test_gap_that_cannot_be_filled_counts_as_a_missing_copy` in `tests/extents/test_archive_faults.py`.
