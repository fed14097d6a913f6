# The burst after an outage of under an hour undid progress

**Found by** an independent tester (a model), who noticed that the default policy's unit tests ran only `fedpace-2`. No release has the bug.

**How it showed.** With `fedpace-3`, `test_burst_of_old_updates_barely_moves_served_model` failed: the served loss rose by 2.8% in 40 versions, and kept rising.

**Cause.** The [fix for gateways](batched-group-is-ignored.md) kept the whole weight of any batch whose delay was within `admitted_delay_seconds`, and applied it over hundreds of versions. The step's correction for staleness is approximate, so 15,000 updates of one old model pulled steadily in one direction.

**Fix.** A batch is spread only if an earlier one preceded it, and its median discount is at least 1/2.

Highest loss in the 300 versions after 15,000 updates at version 400 of the quadratic fleet, relative to the served loss before them. The policy's check is bypassed, as with `untrained_start`; with it, the served loss rose by at most 4.1% before the fix.

| Staleness | Training, before | Served, before | Training, fixed | Served, fixed |
|---|---|---|---|---|
| 350 | 4.88 | 3.08 | 1.02 | 1.00 |
| 200 | 1.06 | 1.04 | 1.03 | 1.00 |
| 150, from before a drift | 1.84 | 1.47 | 1.07 | 1.00 |
| 390, after an earlier burst | 9.57 | 6.52 | 1.19 | 1.00 |
| 150, from before a drift, after an earlier burst | 1.81 | 1.35 | 1.80 | 1.36 |

The first four now match `fedpace-2`.

**Open.** The last row: a second burst has the headers of a gateway's batch. With the check, its served loss rises by 2.4%.

**Failed attempt.** Releasing a batch within its staleness, at no more than half of each step, lowered that row only to 1.57 and 1.25. It would also take weight from a group whose jobs are much shorter than its period.

**Second attempt.** Requiring two earlier batches, half of the staleness apart, removed the rise of 1.36. But a third burst then rose to 1.23, against 1.20 before. A simulated hourly gateway's weight did not change at all, so the rule did not even delay its first batches, which have the headers of repeated outages. It was not kept.

**Cost.** A gateway's first batches, about two, count little.

**Tests.** That one, and `test_burst_with_an_admitted_delay_does_not_undo_progress`, in `tests/released/policies/test_fedpace_3.py`. The open case is an expected failure.
