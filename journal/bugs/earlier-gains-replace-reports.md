# A group's earlier gains replaced its reports on the current candidate

**Found by** an independent tester (a model), for a rare cohort. A developer (a model) found the other four cases in the code.

**How it showed.** Six of 606 validators declared a cohort, and gained from version 1. Version 2 raised their loss to 1,000, and was served without a request to them. The fleet's loss rose 14 times.

**Causes and fixes** (format 5).

| Cause | Fix |
|---|---|
| A cohort whose last reports had improved was not awaited | It needs one report of this trial, with a mean within the tolerance |
| A cohort was asked only once the sample showed a gain, and only in the trial's first `report_timeout_seconds`. A slower sample left no time | Two of each cohort's devices are asked from the start. Once all validators are asked, those reports count for the mean too |
| A small fleet counts as asked at 90%, which can omit a cohort | A cohort without a request is still awaited |
| A confirmation of probes awaited no cohort | It awaits one report of each |
| Slow classes whose late reports had improved were not awaited. Ten versions that harmed a fifth of the fleet were served in a row | The fast devices suffice only after a report of each slow class on this candidate |

A gaining cohort that has missed four trials of at least `report_timeout_seconds` is no longer awaited, until its next check-in. Elapsed time would not do, because downtime and pauses log no check-ins.

**Regression,** found by another tester (a model). Lost requests to a cohort were replaced without end, so eight cohorts that never reported held a trial for 326 minutes instead of 22. Those requests now end with the trial's first `report_timeout_seconds`.

**Unchanged.** Probes judge no cohorts, and their slow classes' slopes already refer to the current candidate. A stage's trial starts without earlier reports. Slow devices whose updates the census finds alike are still not awaited.

**Limit.** A cohort that does not check in within `report_timeout_seconds` of a trial's start is not heard. A longer wait would delay every version by the check-in interval of the rarest cohort. Slow devices without a cohort can be missing from a small sample by chance: one trial had one of them among 30 requests, and served a version that raised their loss 2.6 times while the mean fell.

**Cost.** Twelve simulated fleets of 5,000 to 20,000 validators that no rule was chosen on (five unseen `scale` tasks, seed 201, three hours, with and without deadlines; four with a cohort of 10 or 25 devices). The time to the losses of the previous gate's minutes 30, 60 and 120 rose by 12% in the geometric mean, with ratios of 0.79 to 2.07. Final losses were 0.89 to 1.04 times the previous ones. Without the rule for slow classes, the six fleets without deadlines took 13% longer instead of 17%.

**Tests.** `tests/serving/test_earlier_gains.py` and `test_cohort_that_has_gained_is_asked_about_the_next_version`. A test in `test_decisions.py` required that improving slow devices are not awaited. It now allows a lag of 18 versions instead of 3, and the old limit is an expected failure, at a lag of 13. `test_missed_harm.py` has two more, for the late cohort and the slow devices. A slow tenth of 500 validators, with 2.6 times its loss, was missed in 13 of 60 first trials, and a slow fifth in 1.
