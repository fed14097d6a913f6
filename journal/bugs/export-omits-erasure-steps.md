# An export lacked the earlier erasure steps

**Found by:** independent tester (a model), storage.

**How it showed.** An export 1.7 ages after another lacked all of that one's `erase` records.

**Cause.** The JSON files start where replay does, and erasure moves that start past its own records.

**Fix.** A first change only documented this. `records.jsonl` now begins with the erasure steps of the pruned seals, whose records every export already copies.

**Cost.** An export reads its copy of the pruned records once more; not measured.

**Test.** `test_export_lists_the_erasure_steps_of_pruned_seals` in `tests/extents/test_export_during_pruning.py`.
