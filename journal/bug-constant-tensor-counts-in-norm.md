# Deltas of constant tensors count in an update's norm

**Found** as a lead by an independent tester (a model), and reproduced on the simulator by the policy's developer. **Open; no fix was attempted.**

**Symptom.** Devices upload the delta of a batch counter. The 30% with eight times the batches count as abnormal, and get no weight.

**Cause.** The header's norm covers every tensor. Fixed-point sums rely on it as a bound, so a fix must also zero those values before they are summed.

**Test.** `test_batch_counter_does_not_silence_devices_with_more_data` in `tests/policy/properties/test_known_issues.py` is expected to fail.
