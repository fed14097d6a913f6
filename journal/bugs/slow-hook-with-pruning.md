# With pruning, a slow hook's results were ignored

**Found by** independent testers (models), of the ledger and of operations.

**Symptom.** Version 0 stayed served although the hook accepted every version, and status showed no problem.

**Cause.** The state machine ignored the evaluation of a version that was pruned while the hook ran.

**Fix** (format 3). If pruning or erasure is on, the publisher logs an `evaluation_start` record. The version's inference weights are then retained as a gate candidate's are, and its result counts.

**Cost.** One more record per evaluation, and one more retained model.

**Test.** `test_result_counts_although_the_version_was_pruned_while_the_hook_ran` in `tests/server/test_evaluator.py`.
