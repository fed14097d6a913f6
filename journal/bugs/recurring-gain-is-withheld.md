# A minority's true gain was discarded when it recurred

**Found by** an independent tester (a model), checking [the fix](noisy-false-gain-excuses-regressions.md) that caused it.

**How it showed.** A quarter of the validators had seasonal data. In the second season, their reports resembled those of the first, and were discarded. The served loss stayed three times that of the newest weights, and status omitted that quarter's loss.

**Cause.** A stored gain never expired.

**Fix.** Faulty firmware claims its gain in every trial. A stored gain now expires after 64 reports without one near it, or twice the validators if those are fewer.

**Limit.** A gain that recurs before that many reports is still discarded, for as long as it is reported. Firmware with a constant gain sends the same reports.

**Cost.** False gains that differ by device are forgotten sooner. With a third of the validators, the worst of six runs rose from 1.02 to 1.08 times the lowest loss; with a fifth, from 1.03 to 1.05.

**Test.** `test_recurring_gain_of_a_minority_is_served`, and an expected failure for the limit.
