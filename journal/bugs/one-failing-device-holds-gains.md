# One device that always failed delayed a small fleet's model

**Found by** an independent tester (a model), checking [the fix](failures-pass-the-gate.md) that caused it.

**How it showed.** One of 12 devices had a NaN training loss on any weights. The trained model was not served by version 304, against 143 before.

**Cause.** Its refusals made every trial suspicious, and therefore large, and the budget delayed the next one in proportion.

**Fix.** In a fleet of up to 64, a device is no evidence once it has failed on the served weights without any upload since their version. Its next upload ends that. Validations already omit a report that fails for both models.

**Limit.** In a larger fleet, such devices count as random failures, and enlarge the trials if they have over about 1% of the jobs.

**Test.** `test_device_that_fails_on_any_weights_enlarges_no_later_trial`.

**Still open.** Another independent tester (a model) saw the original case fail in 1 of 4 runs, and a device that breaks after some uploads in 2 of 3. Such a device is marked only by a refusal in the served arm, and only once the served version is newer than its last upload. In memory, four seeds reached the target after 6.4 to 13.8 hours, against 4.8 to 5.4. No fix was tried. `test_device_that_breaks_after_some_uploads_delays_no_gain` is an expected failure.
