# A served model with a mean loss near 0 was never replaced

**Found by** an independent tester (a model), on a real node with default settings.

**Symptom.** With a Gaussian log-likelihood, version 0 (loss 0.04) was still served after 16 hours, while training had reached -1.37.

**Cause.** The check divided the change by the reference's mean. Near 0, the margin of error grew faster than the gain.

**Fix.** It divides by the mean magnitude of the devices' losses, which is the same if all have one sign. The tester's case ends at -1.39.

**Cost.** With losses of both signs, the tolerance of 5% refers to that magnitude.

**Test.** `test_model_with_a_mean_loss_of_zero_is_replaced` in `tests/policy/properties/test_unequal_losses.py`.
