# Ledger time and wall time

## Problem

Through format 3, one time served pacing, the data cap's months and erasure. It could not decrease, yet had to follow the wall clock after downtime. A node cannot tell downtime from a wrong clock, so the code guessed: a saved file, an hour's probation, and records for jumps, lags and the erasure clock. Each guess had a case that moved the time for good, or left it behind until a restart ([the history](bugs/wrong-clock.md)).

## Decision

Keep two times, and let each consumer take the one whose error is harmless to it. Ledger time counts only what a kernel has measured. Wall time is ledger time plus a logged offset, which may change in both directions. One record carries both.

| Question | Choice | Rejected |
|---|---|---|
| Downtime within one boot | The record has the boot's identifier and uptime, and a start takes the lesser of the kernel's and the wall clock's interval | Keeping `clock.json`, which had caused two bugs by damage. Dropping all downtime, which would delay erasure at every restart |
| When a month began, in ledger time | The first time at which the wall clock had reached it, but not before the month's start by the present offset | The last crossing: a boot in 1970 would reset every device's usage. The first crossing: one wrong start would merge two months |
| A step into a later month | It counts after an hour, and capped devices wait meanwhile. This is a function of the logged offsets, with no timer or record | Following at once. A device's row has one counter, so each upload during ten seconds of a wrong clock would forget a month's usage |
| A lead that is corrected within that hour | It is removed from the offsets | Keeping it, as the first version did. A clock that is ahead after every boot then started the month at the second boot |
| The wall age of data that was written while the clock was ahead | It counts from the correction | Applying every later decrease of the offset to it. The wall age is then never below the elapsed age, and checks nothing |
| A voter that resumes from an unmeasured pause | Readings come every minute and every node's clock follows them, so erasure adds one interval. Data from a longer gap between readings counts from the gap's end | A lag record and an observer of versions, as in format 3 |
| Downtime across a reboot | It is no age until the operator confirms it, as before | Removing the confirmation: status would report late erasure for a whole retention period, with no way to end that |
| New nodes in format 3 | They log a jump at once after downtime, and a lag after a pause, so erasure is never early | Keeping the probation for the upgrade's duration |

## Cost

- An idle ledger grows by one record a minute.
- Times in stored records trail UTC by the total time for which the machines were off. Reports convert them with the last 256 offsets.
- While an upgrade is postponed, a start with a wrong clock moves ledger time without the hour's probation. The upgrade then restores the true month.
- An unmeasured pause of every node cannot be confirmed as age. It logs the same record as a clock that is set after a boot without a battery, where confirming would erase new data early.

## What no evidence can reveal

A clock that stays in a later month for over an hour logs the same records as real downtime, after which the cap must reset. The correction [restores the usage](open-wrong-answers-storage.md#usage-across-a-wrong-month). `test_month_changes_an_hour_after_a_pause_or_downtime` has those records.

## Tests

`tests/ledger/test_clock.py`, with random sequences of wrong clocks and downtime; `tests/server/test_clock_monitor.py`; and real nodes in `tests/server/test_wrong_clock.py`.
