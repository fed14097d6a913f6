# A loss in training mode hides damage to a batch-norm model

**Found by** an independent tester (a model), checking the [policy's check](bug-pretrained-start-gets-worse.md). **Open** for devices that report such a loss, or none.

**Symptom.** With skewed classes, a pretrained classifier was served at 16% above its starting loss, and at 46% above it without losses.

**Cause.** Each device normalizes with its own batch statistics. Training lowers that loss, and raises the one under the running statistics, which no header then shows.

**Change.** The docs and the example report the loss in evaluation mode. With it, the same task stayed at its starting loss, and the status reported `served_model_held`.

**Test.** `test_batch_norm_model_is_protected_by_losses_in_training_mode` in `tests/policy/properties/test_known_issues.py` is expected to fail.
