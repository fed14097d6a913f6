# After downtime across the end of a month, the data cap granted the old allowance

Found by an independent tester (a model), storage.

## Symptom

After a reboot on the first day of a month, a device was told to train 13 times instead of 3.

## Cause

For an hour after a long downtime, ledger time [resumes where it stopped](wrong-clock.md). Traffic counted towards the old month, and was forgotten at the jump.

## Fix

While a logged lag reaches into a later month, the cap allows no job or validation. That ends with the jump, with a correction of the clock, or after 75 minutes. The first version also stopped training after a clock step on a running node, as an independent checker (a model) found. The lag record now says whether a jump will follow.

## Cost

A capped fleet does not train for that time, also after a start with a wrong clock. A suspension of every node was [fixed later](suspension-stops-ledger-time.md).

## Test

`test_capped_device_waits_while_a_jump_to_another_month_is_pending` in `tests/extents/test_clock_jumps.py`.
