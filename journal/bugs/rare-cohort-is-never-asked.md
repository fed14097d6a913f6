# A declared cohort was never asked, unless a random sample had it

**Found by** an independent tester (a model), scale and limits.

**How it showed.** 120 of 120,000 validators declared their own cohort. A version that raised their loss 1,000 times, and the fleet's mean by half, was served without one request to them.

**Cause.** A trial awaits the cohorts that the gate knows, and the gate learned of one only from a request to its device.

**Fix** (format 5). A validator's check-in makes its cohort known. Until the cohort has reported, one check-in per `report_timeout_seconds` is logged, and the gate forgets a cohort after eight such periods without one.

An existing test then showed a second cause: once the wait had ended, a cohort's only report counted for nothing, although its loss had risen by 150%. A cohort with too few reports now withholds a candidate that raises its loss by over a quarter.

A cohort whose last reports improved was still not awaited, which is [a separate bug](earlier-gains-replace-reports.md).

**Cost.** A trial waits up to `report_timeout_seconds` for a rare cohort that is not known to be improving, which now includes those outside every sample.

**Tests.** `test_cohort_outside_every_sample_is_asked` and `test_cohort_that_has_left_without_a_report_is_not_awaited`.
