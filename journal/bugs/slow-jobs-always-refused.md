# Every upload of a slow half of the fleet was refused

**Found by** an independent tester (a model), of the leads, from a documented limit.

**Symptom.** Half of a fleet trained for 10 s and half for three hours. The slow devices were told to train, all their uploads were refused as too stale, and the status showed no problem.

**Cause.** The pace measured only accepted updates, so a job beyond the bound never slowed it.

**Fix** (format 3). The step now sees the logged count of uploads that the bound refused; those after a rollback do not count. At 0.5% of the devices, `fedpace-3` paces for eight times `admitted_delay_seconds`, until such uploads have been rare for a day. The status reports `updates_refused` for a delay at which most uploads are refused.

**Rejected, by reasoning only.** Slowing the pace for a week after any one refusal: a large fleet always has a device that was offline for days. Waiting until refusals recur: the first wave of a slow group looks like an outage's burst, and waiting loses a second one.

**Result.** On a real node, the first 200 slow uploads were refused, and the next 360 accepted.

**Cost.** The first wave is still refused. After a refused burst, a fleet whose versions were under 8.6 s apart has that interval for a day. Jobs of over 12 hours need a higher option.

**Test.** `tests/policy/test_refused_jobs.py`.
