# Pruning deleted the recent history after `import --next-version`

**Found by:** independent tester (a model), operations.

**How it showed.** With `prune_after_versions=30`, all 18 versions were pruned seconds after the import.

**Cause.** `is_prunable` subtracted version numbers, and the suggested `--next-version` skips about 315 million.

**Fix.** From format 3 on, the numbers that an import skipped do not count. They are taken from the timeline's import events. A new field in the state would have missed imports made by release 0.2.0.

**Cost.** Versions that were withheld at the time of the import do not count either, so slightly more is kept. An import by release 0.1.0 left no event, so its skipped numbers still count.

**Test.** `tests/ledger/test_pruning_after_import.py`.
