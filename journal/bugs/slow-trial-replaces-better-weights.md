# A slow trial of probes replaced better weights

**Found by** the gate's developer (a model), when the wait for contacts was tried on a fleet of 1,000.

**Symptom.** Training turned harmful, and the served loss rose by 5.9% through an accepted trial.

**Cause.** A trial compares its candidate with the weights of its start. Meanwhile the reported losses had served better ones, which the later candidate replaced without a comparison. A longer trial makes that likelier.

**Fix** (format 5). Such a trial is cancelled if the level of the losses is above that of the served weights. The next one compares with those. That costs one trial whenever a drift raises the level; it was not measured.

**Test.** `test_slow_trial_does_not_replace_better_weights_that_the_losses_have_served`.
