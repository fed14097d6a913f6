# A damaged `clock.json` let a wrong clock move ledger time at once

**Found by:** an independent checker (a model), as a lead. The ledger developer (a model) reproduced it in a test.

**How it showed.** A node started with an unreadable file and a clock 40 days ahead. Ledger time moved by 40 days, permanently, without the hour of probation.

**Cause.** A damaged file counted as a missing one, which means a first start with this release.

**Fix.** Only a missing file allows that jump.

**Cost.** With a damaged file and a correct clock, a ledger whose last record is over 15 minutes old can trail for an hour and report `clock_mismatch`, as after a long power loss. A running voter's ledger time prevents that.

**Test.** `test_damaged_saved_time_does_not_skip_the_probation` in `tests/extents/test_clock_jumps.py`.
