# An upgrade switches to a policy that can learn more slowly

**Found by** the benchmark of release 0.2.0. **Partly fixed.**

**Symptom and cause.** On the built-in autoencoder, `fedpace-2` ended 24 to 38% above the policy of 0.1.0, which was tuned on that task.

**Fix.** After a change to `fedpace-3`, the served weights stay until reports show newer ones to be no worse. The optimizer is unchanged, and the gap was not measured again.

**Test.** `test_upgrade_keeps_the_served_model_and_improves_it` in `tests/policy/properties/test_serving.py` changes from `fedpace-2`.
