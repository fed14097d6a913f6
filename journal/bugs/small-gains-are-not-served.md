# Without validation, small gains were not served, and a rare class was not learned

**Found by** the policy's developer, as a regression of the [policy's check](pretrained-start-gets-worse.md). On three seeds, a class that 5% of the devices hold ended at 1.08 to 1.13 times FedBuff's loss.

**Causes.**

- One noisy window made the check replace the accepted windows' reports with those of probes. A window's losses include the noise of training and the probes' do not, so later windows kept looking worse.
- The first tiny movement of a rarely updated block fitted a curvature of a million times its bound. The gain then stayed at the bound for hundreds of versions, which limited the block's steps. It also pulled the block toward each probe.
- The reports of devices that had left were kept while no comparison was possible, so their speed class blocked every decision.

**Fix.** The accepted windows' reports are pooled in a group of their own, and either group can accept a candidate. `fedpace-3` limits the fit to twice the bound. Reports decay by 40% in each window without a comparison. A probe's offset counts only for the values that its version updates. On ten seeds, the rare class ends at 0.38 to 0.97 times FedBuff's loss.

**What failed.** With the second group alone, 6 of 10 seeds stayed above 1.02.

**Cost.** A speed class that is silent for about seven windows is no longer protected.

**Tests.** `test_rare_slow_devices_are_not_ignored` in `tests/policy/properties/test_learning.py`, and `test_devices_that_have_left_do_not_hold_the_served_model` in `tests/policy/properties/test_serving.py`.
