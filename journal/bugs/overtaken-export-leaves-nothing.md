# An export that retention kept overtaking left no backup

**Found by:** the `erasure` fault scenario.

**How it showed.** After four attempts whose whole history was pruned during the copy, `export` failed without a result.

**Cause.** Each attempt began with the oldest retained seal.

**Fix.** A fifth attempt begins with the last seal. That export can be imported, and the command reports the omitted history and exits with 1.

**Cost.** It still fails if one seal and its successor's records cannot be copied within the retention period.

**Test.** `tests/extents/test_export_during_pruning.py`.
