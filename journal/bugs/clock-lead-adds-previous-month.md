# A clock that visited a later month added the previous month's usage

**Found by:** the developers of release 0.4.0 (models), who recorded it without a fix.

**How it showed.** A device uploads in March and in April. The clock is in May for two hours, during which it uploads again, and then returns. April counted three jobs instead of two, so a device with a full March could lose April's allowance.

**Cause.** A device's row has one sum for earlier months. It kept March in that sum whenever March's last update was under 28 days old, in case April was an error too.

**Fix.** From format 5 on, the sum keeps a month only if that month would still be the present one by the lowest offset of the last 28 days. So one wrong step and its correction count exactly, and so do several steps that are all withdrawn.

**Still open.** Two clock faults in one month can miscount, since the row has no third sum. If April itself began with a step or with unmeasured downtime, March is added as before. If the clock was days ahead for over four weeks, passed into May by itself, jumped further and was then corrected, April's usage is lost: two jobs are counted of three, where format 4 counts three. That is the fix's cost. A third sum would cure both for three months, but adds 8 bytes to each device's 64, and changes the layout of snapshots and seals; it was not built.

**Test.** The last four tests of `tests/ledger/test_clock.py`, two of them expected failures.
