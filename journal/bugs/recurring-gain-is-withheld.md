# A minority's true gain was discarded when it recurred

**Found by** an independent tester (a model), checking [the fix](noisy-false-gain-excuses-regressions.md) that caused it.

**How it showed.** A quarter of the validators had seasonal data. In the second season, their reports resembled those of the first, and were discarded. The served loss stayed three times that of the newest weights, and status omitted that quarter's loss.

**Cause.** A stored gain never expired.

**Fix.** Faulty firmware claims its gain in every trial. A stored gain now expires after 64 reports without one near it, or twice the validators if those are fewer.

**Cost.** False gains that differ by device are forgotten sooner. With a third of the validators, the worst of six runs rose from 1.02 to 1.08 times the lowest loss; with a fifth, from 1.03 to 1.05.

**Second fix** (format 5). A gain that recurred sooner was still discarded, for as long as it was reported.

- Such reports may be true or false, so the gate now serves what is right in both cases: a candidate whose whole sample shows a gain, if the other reports rule out a harm beyond the 3% that all tolerated candidates share.
- A stored gain also expires once half of its devices, and at least three, have reported without it.

A quarter of the validators gains 91% in each season. The cells count the served seasons in six hours, for three seeds.

| Versions per season; cost to the rest | Seasons | 40 validators, before | After | 3,000 validators, before | After |
|---|---|---|---|---|---|
| 3; 1% | 9 | 4, 6, 6 | 8, 9, 8 | 3, 3, 5 | 5, 4, 8 |
| 3; none | 9 | 7, 7, 8 | 8, 9, 8 | 2, 5, 9 | 8, 5, 8 |
| 1; 1% | 24 | 3, 1, 1 | 3, 3, 4 | 1, 1, 1 | 4, 3, 2 |
| 1; none | 24 | 15, 15, 10 | 13, 15, 16 | 6, 7, 7 | 12, 6, 7 |

With eight validators, at most 2 of 9 seasons were served before and after. That was not traced.

**Regression.** Another independent tester (a model) then had a false gain serve a rise of 8%, which lay with a tenth of the fleet that held most of the loss. The bound used the unlimited change, but the 3% were charged with the limited one, and a trial that failed to discard the false reports refunded them. The larger change is now charged, and a sample that still has a claimed gain refunds nothing. `test_false_gain_excuses_no_slow_rise_of_the_largest_losses` shows it.

**Limit.** If every trial shows the same gain and a cost to the rest, the costs use up the 3%. Swapping the two versions in a request would expose the firmware, but a device predicts with the first of them.

**Tests.** `test_recurring_gain_of_a_minority_is_served` and `test_gain_that_recurs_in_the_next_trial_is_served`, which has an expected failure for the limit.
