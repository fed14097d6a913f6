# An upgrade switches to a policy that can learn more slowly

**Found by** the benchmark of release 0.2.0. **Partly fixed.**

**Symptom and cause.** On the built-in autoencoder, `fedpace-2` ended 24 to 38% above the policy of 0.1.0, which was tuned on that task.

**Fix.** After a change to `fedpace-3`, the served weights stay until reports show newer ones to be no worse.

**The gap remains.** In the [release review's case](../release-review.md), three seeds end 38%, 7% and 38% above the first policy, and 8 to 28% above it with deadlines and compact transfers. That review lists the variants that failed to close it. The first policy is no alternative: its served loss rose 30 to 56% above its own minimum in these runs, and that of `fedpace-3` never rose. `test_autoencoder_ends_no_worse_than_under_the_first_policy` is expected to fail.

**The optimizer's state is discarded.** In six simulated upgrades from `fedpace-2`, the served loss rose by at most 0.8%. After an upgrade in mid-training, it stayed at its earlier value for over an hour. It was within 7% of an installation without the upgrade after 2.2 hours, and equal after 5.6. So the state is not carried over.

**An explicit `fedpace-2` is replaced too.** Format 2 stores that name for the default as well, so the two cannot be told apart. Setting `policy.name=fedpace-2` after the upgrade restores it.

**Test.** `test_upgrade_keeps_the_served_model_and_improves_it` in `tests/policy/properties/test_serving.py` changes from `fedpace-2`.
