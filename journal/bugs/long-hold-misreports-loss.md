# After a long hold, status gave withheld weights' loss as the served one

**Found by:** independent tester (a model), model.

**How it showed.** The policy held version 0's weights for over `max_staleness` versions, and status showed the loss of the training weights.

**Cause.** It searched for the start of the hold among the versions in memory.

**Fix.** From format 3 on, the timeline records that version.

**Cost.** One field in the state.

**Test.** `test_loss_of_weights_that_the_policy_holds` in `tests/server/test_withheld_training_loss.py`.
