# Devices behind an hourly gateway were ignored

**Found by** an independent tester (a model), model.

**Symptom.** They were 30% of the fleet, and got 0.6% of the weight.

**Cause.** Their updates arrived in one version. A version carried at most twice the usual weight, and this one also counted as a burst.

**Fix.** In `fedpace-3`, a batch whose delay is admitted, or which recurs, keeps its weight. (A [later fix](short-outage-burst-undoes-progress.md) requires that it recurs.) The excess enters the following steps. In the tester's case the group sent 9.8% of the updates and got 16% of the weight.

**Cost.** Two more vectors of state while a batch is being applied. Classes that only slow devices hold are [compared with FedBuff](small-gains-are-not-served.md).

**Still open.** Such classes end at 1.75, 1.44 and 1.52 times their loss at independent speeds on the autoencoder, the forecaster and Fashion-MNIST, with 2,000 devices and seed 1. FedBuff's ratios are 5.9, 4.1 and 3.8. Weighting by the whole ratio of the gaps, instead of its square root, left the test's ratio at 1.6 on two seeds, and raised an autoencoder's loss by 6 and 11%. `test_class_of_slow_devices_ends_as_at_equal_speeds` is expected to fail.

**Test.** `test_group_behind_a_periodic_gateway_is_learned` in `tests/policy/properties/test_serving.py`.
