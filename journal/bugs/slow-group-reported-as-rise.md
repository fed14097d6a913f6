# A slow group with high losses made the trend `rising`

**Found by:** independent tester (a model), checking the [fix for high losses](trend-ignores-high-loss-group.md), which caused it.

**How it showed.** A fifth of the meters had 100 times the loss, and trained for an hour. Every loss fell, but status said that the mean went from 0.0535 to 0.373.

**Cause.** The baseline was the first 100 reports, all from fast devices.

**Fix.** If the first reports lack the group, the baseline is the first window that has it. That window must begin within an hour plus the upper bound of the slowest delay bucket in use. That alone left the cut mean `rising`, so its trend starts there too, unless it rose by more than the group explains. One rerun was still `rising` while the group's share grew, so for three round trips such a rise is `unknown`. A comparison within each bucket was rejected: the buckets are wide, so their first reports have the same bias.

**Cost.** A group whose loss really jumps within that time, and then stays level, shows in the served loss and the chart, but not in the trend.

**Test.** `test_high_losses_that_begin_late_are_a_rise_only_after_a_round_trip` in `tests/server/test_trend.py`.
