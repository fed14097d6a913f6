# One device or one lost request froze the served model

**Found by** an independent tester (a model), of the leads, from failures that this journal had recorded.

**Symptom.** One check-in that announced `validation` froze the served model for a week. One device that lost power after a request stopped all trials for up to 900 s. Five devices did not get a gain of 40% for two days.

**Cause.** A check-in activated the gate, and only the week's timeout ended it. The 33rd trial waited for every outstanding request of the first. The tests treated the spread between five of five devices as sampling error.

**Fix** (format 3). Without any report, the gate ends after `maximum_interval_seconds` (`ledger/validation/expiry.py`). A summarized trial's outstanding requests move to `Gate.late_requests`, where their reports still update the groups' trends. A small fleet accepts a mean gain of 10% in three consecutive trials.

**Failed attempts.** At first one outage before the first report could use up the six hours, so a gap between versions now counts for at most three. A fixed six hours never lets a validator that checks in daily be asked, so the timeout doubles while nobody was asked. Ignoring a tenth of the outstanding requests would drop exactly the reports of a slow tenth. Requiring reports from all five devices never applied: the test's trials ended with three to five.

**Unchanged.** A cohort that gets worse still vetoes a large overall gain. That protects the cohort, and the status names it as `group_regressed`.

**Cost.** After validators were asked and none reported, working ones are ignored for a day.

**Test.** `tests/ledger/test_validation_recovery.py`.
