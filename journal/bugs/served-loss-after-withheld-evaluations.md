# The status lost the hook's score of the served version

**Found** as a lead by an independent tester (a model), and reproduced by a developer (a model).

**Symptom.** After 2,000 withheld evaluations, the status no longer had the hook's loss of the served version, and fell back to training losses.

**Cause.** It searched only the latest 2,000 evaluations.

**Fix.** It also reads the scores that the state keeps with the served weights. It has no cost.

**Test.** `test_served_loss_is_the_hooks_after_its_evaluation_has_left_the_state` in `tests/server/test_evaluator.py`.
