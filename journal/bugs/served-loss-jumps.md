# The served loss in status jumped thirtyfold between versions

**Found** as a lead by an independent tester (a model), and reproduced by a developer (a model).

**Symptom.** For unchanged weights, status gave 0.04, 7.3 and 0.04.

**Cause.** High losses counted in full from five of the last 200 reports on, and were cut below that. With a share near 2%, that count is mostly chance.

**Fix.** The last 2,000 reports decide, with a geometric transition from 1% to 2%. A rare group is averaged over up to 1,000 reports. Only 200 reports on held weights are averaged, so they take the group's share from the fleet unless they contradict it.

Changes of over 3 times between versions of 50 reports, out of 237, with random losses of 1 and 1,000:

| Share | Before | After | After, held weights |
|---|---|---|---|
| 1% | 7 | 0 | 0 |
| 1.5% | 27 | 0 | 7 |
| 2% | 58 | 0 | 8 |
| 3% | 48 | 0 | 2 |
| 5% | 6 | 0 | 0 |

**Failed attempt.** For held weights, the transition alone left 18, 27 and 14 at the first three shares.

**Second fix.** The held weights' loss still dropped while none of their 200 reports was from the group. Taking the group's losses from other weights would blame the served model for what the policy withholds. So the timeline now keeps 600, which adds 3.6 KB during a hold, and status uses them only in that case. On an embedded node with a group of 2%, answers under a fifth of the true loss fell from 3 of 320 to none, in one run each.

**Remainder.** In a fleet's first few hundred reports each high loss can still triple the estimate, so the original test, with 400 reports, is still expected to fail. The fix had replaced it with one of 1,200, and an independent tester (a model) found that less strict.

**Cost.** Defective losses in 1 to 2% of the reports now count in part. A new group of under 5% counts in full only after up to 2,000 reports.

**Tests.** `test_one_more_high_loss_does_not_double_the_served_loss` and the three after it in `tests/server/test_trend.py`.
