# Lost served weights stop publication at a hook's removal

**Found** as a lead by an independent tester (a model), and reproduced on an embedded node by a developer (a model).

**Symptom.** The hook withheld version 2, the only copy of version 1 was corrupted, and the hook was removed. No version followed. Status had `publication_failing` with a file name only, while the runbook of `data_lost` said that training continues.

**Cause.** The first step without a hook [starts from the served weights](hook-removal-serves-withheld-weights.md).

**Decision.** The stop stays. Only the rejected weights are left, and publishing would serve them. It needs the loss of every copy, like the same stop for the current model. The message now says that the served weights are lost, and the docs give the way out: a rollback, or restoring the file.

**Cost.** Updates stay pending until the operator acts, and a rollback rejects them.

**Test.** `test_served_weights_that_are_lost_at_a_hook_removal_need_a_rollback` in `tests/server/test_operations.py`.
