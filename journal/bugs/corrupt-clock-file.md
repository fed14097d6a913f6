# One flipped bit in `clock.json` moved ledger time by 63 years

**Found by:** independent tester (a model), storage.

**How it showed.** A standby restarted with one changed digit in the file. Every node's ledger time moved for good, and payloads were erased at an age of 99 s instead of 120.

**Cause.** A start trusts the saved time over a wall clock that is behind it, and the file had no checksum.

**Fix.** Its numbers have a CRC-32. A file that fails it is ignored.

**Cost.** Such a start at first followed the wall clock at once, which was [another bug](damaged-clock-file-probation.md).

**Test.** `test_damaged_saved_time_is_ignored` in `tests/extents/test_clock_jumps.py`.
