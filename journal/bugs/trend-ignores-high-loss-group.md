# The trend was the opposite of the fleet's mean loss

**Found by:** independent tester (a model), model.

**How it showed.** While a 16% minority was learned and the loss fell by 98%, status said `rising`. While an 8% minority tripled the mean, it said `improving`.

**Cause.** Losses above 100 times the median were discarded, so a group entered the mean only as it improved. Those above 10 times were cut, so the mean followed the median.

**Fix.** From format 3 on, only losses above 10,000 times the median are discarded. Each period also sums the full values. If a group of cut losses holds most of the mean, the explanation gives both means, and the trend does not contradict the full one. With the higher limit alone, the first case was `flat` for two hours.

**Cost.** Two fields per period. Defective losses in over 2% of the reports can raise `training_stalled` when they begin. The served loss itself was [corrected next](served-loss-omits-reports.md).

**Test.** The three tests with `high_losses` in their names in `tests/server/test_trend.py`.

**Remainder.** A rerun of the first case was `flat` at a full mean of 0.36 to 0.166, which was not yet significant, and `converged` while that mean still halved every hour. Those are now `unknown` and `improving`: `test_uncertain_gain_of_high_losses_is_not_flat` and the test after it.
