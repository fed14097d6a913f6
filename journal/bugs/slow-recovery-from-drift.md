# Without validation, recovery from a sudden drift took 19 hours

**Found by** the policy's developer (a model), in the benchmark's `week`. No release has the bug.

**Symptom.** The two drifts took 19 and 11 hours to recover from, against 5.3 and 4.3 under `fedpace-2`.

**Cause.** The agreement of the updates rose threefold, and the test for drift needs fourfold, so the rate stayed annealed. `fedpace-2` also noticed drift in the losses, as the last stage of its [reversal](gradual-drift-restores-old-model.md). That test was removed with the reversal.

**Fix** (`fedpace-3`). From age 1,000, the age is also divided by 8 if a window is clearly better than its reference while the probes' loss is over twice that of the accepted windows. Both the mean and the median device must show that, so that a faulty minority does not raise the rate. Recovery takes 5.7 and 5.9 hours, to a target 16% below that of `fedpace-2`.

**Cost.** A fleet-wide change of the loss's unit can look like a drift. Tripling the reported losses of two development cases restarted one, which then ended 25% higher; its served loss never rose. Without losses, and for a smaller jump, only the updates show a drift. The rule never applied in the 35 development cases or the 54 pretrained starts.

**Tests.** `tests/released/policies/test_fedpace_3_drift.py`.
