# Frequent devices filled a stage's sample

**Found by** an independent tester (a model), gate and roll-out.

**Symptom.** Half of a stage's devices checked in twelve times as often as the rest. A release that changed the two halves' losses by -30% and +60% was measured at -19%, and became stable.

**Cause.** A stage asked the first devices to check in, and weighted them equally.

**Options that lost.** The gate's weights need each device's gap, which is unknown before its first update, and cannot stand in for rare devices that the sample lacks. A fixed share by hash gives too few reports if few devices validate or are installed.

**Fix** (format 5). The sample consists of the reports with the lowest ranks, which are a hash of the device and the trial. A device with a lower rank is asked for as long as the stage lasts, so the sample is uniform over the devices that have checked in. It keeps changing, so only significant harm aborts before the stage's end.

**Second fix.** Another tester (a model) showed that a sample that started late, after a pause or a change of the plan or the labels, was still decided by the first check-ins. A stage's time now counts from its first request, without pauses. The further requests also exceeded a low `max_reports_per_hour`, and now wait for that budget.

**Third fix.** A further tester (a model) showed that the gate could spend a low budget first, so that frequent devices promoted a release that was 15% worse in three of three runs. The stage now waits only for the cost of its own requests, and the gate for both. One unanswered request also kept the sample's start when labels added 600 devices, and no longer does.

**Fourth fix.** The tester of the release (a model) showed that a budget of 50 an hour or less still promoted that release, also if it was raised during the stage. A stage's time now counts from the end of its last debt. The four cases were then still undecided when their scripts ended. A low budget can thus hold a stage for days, and raising it does not shorten the debt that the stage already has.

**Open regression of that fix.** A last tester (a model) found that each repeated request to silent devices restarts the stage's time too. With budgets of 50 and 100, and 30 and 40% of silent validators, a good release was still open after 72 and 36 hours. The default budget ended every one after six. `experiments/repeated_stage_requests.patch` promoted both, after 23 and 17 hours, still aborted the worse release, and passes the expected failure. It came after the release check had begun, and has not run the other tests. The fourth fix stays, since a worse release is the greater harm.

**Cost.** A sample of k among n devices takes about k (1 + ln(n / k)) validations: 109 instead of 32 among 540. An insignificant rise on the largest sample aborts at the stage's end, and no longer at once.

**Limits.** Downtime counts toward the stage's time. A stage that is shorter than twice the rare devices' interval still favours the frequent ones. Significant harm to the frequent devices aborts at once, although the others may gain more.

**Tests.** `test_frequent_devices_do_not_fill_the_sample`, `test_sample_that_starts_late_gets_a_whole_stage`, and the four tests before it. Earlier tests of a promotion now count the sample's reports instead of the requests.

`tests/rollout/test_open_bugs.py` has expected failures for the downtime, the early abort, the raised budget and the silent devices.
