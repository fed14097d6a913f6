# After a restart, erased weights were reported as corrupt

**Found by:** the `erasure` fault scenario; it was left open in [an earlier fix](erasure-clears-replay-start.md).

**How it showed.** A read of erased weights between a restart and the eraser's first pass logged `local copy is corrupt`.

**Cause.** A node skipped the repair only for ranges that the running process had cleared.

**Fix.** Once anything was erased, it skips each extent that erasure may clear: one that is not live, in a file that no retained record refers to. Live extents are still checked, so clearing one by mistake is still reported.

**Cost.** An archived extent in such a file is not repaired locally. Reads take it from the archive.

**Test.** `tests/extents/test_cleared_ranges.py`.
