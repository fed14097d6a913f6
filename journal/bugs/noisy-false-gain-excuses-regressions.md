# A nearly constant false gain excused a growing regression

**Found by** an independent tester (a model), checking [an earlier fix](gate-discards-harmful-reports.md).

**How it showed.** A fifth of the validators always reported 1.0 and 0.6, with 1% of noise. Training overfitted, and the others' served loss rose 2.8 times.

**Cause.** Only a pair of losses that was exactly equal to an accepted one was discarded.

**Fix** (format 5). An acceptance stores its outlying gains, at most 64. After a real gain, those devices' served loss is their earlier candidate loss. A later outlier whose two losses are both within a quarter of a stored gain repeats it instead, and is discarded. That needs no state per device, so it also works where no device is asked twice.

The table has the served loss over its minimum, after 50 versions that are each 1% worse. It shows the worst of two or three seeds, with 500 validators whose levels differ.

| False report | Share | Before | Outliers only | Wider tolerance if most outliers repeat | Also clusters |
|---|---|---|---|---|---|
| 1.0 and 0.6, 10% of noise | 1/3 | 1.63 | 1.07 | 1.02 | 1.06 |
| Half of the true loss for the candidate | 1/3 | 1.63 | 1.10 | 1.05 | 1.04 |
| 9.0 and 8.5, 1% of noise | 1/3 | 1.63 | 1.40 | 1.43 | 1.03 |
| 0.40 and 0.36, 1% of noise | 1/3 | 1.63 | 1.63 | 1.63 | 1.06 |

A third of the fleet is sometimes half of a sample, and then no outlier. The last column therefore also discards a cluster of reports near one stored gain.

**Regression.** That version made a better candidate `worse` in an honest fleet with heavy-tailed noise, since it discarded large gains and kept large rises (`test_gain_of_25_percent_is_served_within_36_versions`). Outliers now count only if they clearly outnumber the outlying rises, and if their relative gain is twice the median one. Honest heavy-tailed fleets then lost no report, and one with exponential noise lost 0.2%. The four rows above became 1.02, 1.02, 1.03 and 1.05. With a fifth of the validators, 20 of 21 runs stayed within 1.05, and one reached 1.06.

**Rejected, by argument.** Comparing the sum of the accepted gains with the measured served loss needs no matching, but that mean has an error of 25% in a small trial, and a drift changes it too.

**A gain within the others' noise** was never an outlier, so it was never stored, and a third of the validators excused up to 14%. An acceptance now also stores a gain that 15% of its reports share. These are the worst of four seeds, with 40 and 500 validators, and include [the tolerance for recurring gains](recurring-gain-is-withheld.md).

| False report | A third, before | After | A fifth, before | After |
|---|---|---|---|---|
| 0.40 and 0.36, 1% of noise | 1.14, 1.13 | 1.02, 1.01 | 1.03, 1.03 | 1.02, 1.01 |
| 9.0 and 8.5, 1% of noise | 1.03, 1.12 | 1.02, 1.01 | 1.02, 1.01 | 1.04, 1.02 |
| 1.0 and 0.6, 10% of noise | 1.01, 1.02 | 1.01, 1.02 | 1.00, 1.06 | 1.03, 1.04 |
| Half of the true loss for the candidate | 1.04, 1.03 | 1.05, 1.02 | 1.02, 1.06 | 1.05, **1.06** |

**Cost.** A minority whose data drifts, so that it really repeats the same gain, counts only when that gain has grown. In 16 synthetic runs in which only a minority really gained, the mean served loss over the newest one's was up to 0.07 higher in two runs, and within 0.02 in the others.

**Tests.** `tests/serving/test_constant_reports.py`, and `test_constant_false_gain_of_a_fifth_serves_no_growing_regression`.
