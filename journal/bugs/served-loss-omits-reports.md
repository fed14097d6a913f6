# The served loss in status omitted the reports that mattered

**Found by** an independent tester (a model), model. The developer (a model) found the third case while reading the [fix of the trend](trend-ignores-high-loss-group.md).

| How it showed | Cause | Fix (format 3) |
|---|---|---|
| With 8% large customers, status and the chart gave 0.045 while the fleet's loss was 1.35 | Every loss was cut to 10 times the median | The full values count if 2% of the reports, and at least five, are that high |
| The policy held a model through a drift. For 8 h, status gave 0.0103 while its loss was 23.7 | The loss was that of the time at which the hold began | The timeline keeps the last 200 losses reported on the held weights. The last 24 are used if their median has doubled or halved |
| A group that fell from over 10,000 times the median made the trend `rising` | It entered the mean only as it improved, and nothing said that it had been discarded | Each period counts discarded losses. The explanation names them, and such a rise is `unknown` |

**Failed attempt.** Using the held weights' reports from the eighth on gave 0.034 for a loss of 0.31: thirteen reports had too few of the minority. They now count once they are half as many as the earlier estimate's, or show twice its loss.

**Rejected.** Cutting absurd losses instead of discarding them would keep the mean monotonic, but a firmware bug that reports 1e30 would then set the served loss.

**Cost.** One field per period, and 200 values. With a rare group, the served loss scatters with the number of its reports among the last 200. Defective losses below 10,000 times the median, in over 2% of the reports, now count in full.

**Tests.** `test_served_loss_and_chart_count_high_losses_only_of_a_group` and the two tests after it in `tests/server/test_trend.py`; `test_loss_of_held_weights_follows_their_probes_after_a_drift` in `tests/server/test_withheld_training_loss.py`.
