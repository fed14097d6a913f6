# A clock that visited a later month added the previous month's usage

**Found by:** the developers of release 0.4.0 (models), who recorded it without a fix.

**How it showed.** A device uploads in March and in April. The clock is in May for two hours, during which it uploads again, and then returns. April counted three jobs instead of two, so a device with a full March could lose April's allowance.

**Cause.** A device's row has one sum for earlier months. It kept March in that sum whenever March's last update was under 28 days old, in case April was an error too.

**Fix.** From format 5 on, the sum keeps a month only if that month would still be the present one by the lowest offset of the last 28 days. An independent tester (a model) then showed the mirror case: a month's first job, while the clock was set back into the previous one, joined that month's sum. The sum now moves aside as soon as any recent offset has begun a later month, and still counts while the clock is back.

| Of 500 random histories: exact, too high, too low | One wrong step and its correction | Two |
|---|---|---|
| Format 4 | 431, 65, 4 | 381, 110, 9 |
| The first change | 473, 23, 4 | 448, 39, 13 |
| Both | 496, 0, 4 | 471, 14, 15 |

Steps were 1 to 400 days in either direction, and lasted from seconds to four days.

**Still open.** The tester saw a clock that stays behind across a month's end count too little: the correction begins the month, so the jobs before it count only against the previous month's allowance. Two clock faults in one month can miscount, since the row has no third sum. If April itself began with a step or with unmeasured downtime, March is added as before. If the clock was days ahead for over four weeks, passed into May by itself, jumped further and was then corrected, April's usage is lost: two jobs are counted of three, where format 4 counts three. That is the fix's cost. A third sum would cure both for three months, but adds 8 bytes to each device's 64, and changes the layout of snapshots and seals; it was not built.

**Test.** The last six tests of `tests/ledger/test_clock.py`, three of them expected failures.
