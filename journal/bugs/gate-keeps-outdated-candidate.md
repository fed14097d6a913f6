# The gate kept a candidate that was already served

**Found by** independent testers (models), serving and review, through a node's crash, and by the random histories.

**Symptom.** A trial started between two models with one digest, or on a version below the served one.

**Cause.** When the reported losses served a queued candidate, `gate.candidate` stayed, even if it was that version, an earlier one or had the same weights. A trial's start did not compare the digests.

**Fix** (format 5). The losses drop such a candidate, and no trial starts between equal weights. The cost was not measured; it only saves trials.

**Test.** `test_losses_leave_no_outdated_candidate` and `test_no_trial_starts_between_equal_weights`.
