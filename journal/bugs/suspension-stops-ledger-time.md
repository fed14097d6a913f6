# After every node was suspended, ledger time trailed until a restart

**Found by:** independent checker (a model), storage, who also saw the report below.

**How it showed.** The data cap stayed in the old month, and erasure was late by the suspension. After two voters were suspended, status once called erasure late although the data seemed new.

**Cause.** Ledger time advances with the monotonic clock, which a suspension stops, and a running node follows no step of the wall clock. The report took the earliest time at which the data may have been written, and stated the resulting delay as a fact.

**Fix.** Linux's `CLOCK_BOOTTIME` counts a suspension, and a start already trusts it. If it agrees with the wall clock within 15 minutes, the node logs the lag, and then one record that ends the lag and advances ledger time. The report of a lag now says "may be up to": the ledger cannot tell data from just before a suspension from data just after it. A rerun with two suspended voters gave no report at all.

**Failed attempt.** The first version advanced to the earlier of the two clocks, whatever their difference. If the wall clock was set only later, data written in between was erased early. A check now counts only while the kernel's clock agrees too, so the logged lag covers that data.

**Rejected.** Following any lead of the wall clock after an hour would also cover a pause that the kernel does not measure. But then a wrong clock would [move a running node for good](wrong-clock.md), which is worse. That case stays open.

**Cost.** One more record for each suspension. Data from the last 30 s before it is still erased late by its length.

**Test.** `test_data_cap_uses_the_current_month_after_a_suspension`, whose unmeasured case is expected to fail, and `test_suspension_ages_only_earlier_data_and_needs_both_clocks` in `tests/extents/test_clock_jumps.py`.
