# Pruning deleted the recent history after `import --next-version`

**Found by:** independent tester (a model), operations.

**How it showed.** With `prune_after_versions=30`, all 18 versions were pruned seconds after the import.

**Cause.** `is_prunable` subtracted version numbers, and the suggested `--next-version` skips about 315 million.

**Fix.** From format 3 on, the numbers that an import skipped do not count. They are taken from the timeline's import events. A new field in the state would have missed imports made by release 0.2.0.

**Cost.** Versions that were withheld at the time of the import do not count either, so slightly more is kept. The publisher reads the pages of the unpruned seals once after each start; not measured.

**Follow-up.** An independent tester (a model), operator's tools, suspected a remainder, and the storage developer (a model) reproduced it: an import by release 0.1.0 leaves no event, and a postponed upgrade has no format 3. With a setting of 6, only 3 of 7 versions remained. The publisher now also finds each import in the seals, and logs no record that would prune early. That needs no change of format. A publisher of an earlier release still prunes early.

**Test.** `tests/ledger/test_pruning_after_import.py`, and the second test in `tests/compatibility/test_operator_commands.py`.
