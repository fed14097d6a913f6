# Devices behind an hourly gateway were ignored

**Found by** an independent tester (a model), model.

**Symptom.** They were 30% of the fleet, and got 0.6% of the weight.

**Cause.** Their updates arrived in one version. A version carried at most twice the usual weight, and this one also counted as a burst.

**Fix.** In `fedpace-3`, a batch whose delay is admitted, or which recurs, keeps its weight. (A [later fix](bug-short-outage-burst-undoes-progress.md) requires that it recurs.) The excess enters the following steps. In the tester's case the group sent 9.8% of the updates and got 16% of the weight.

**Cost.** Two more vectors of state while a batch is being applied. Classes that only slow devices hold are [compared with FedBuff](bug-small-gains-are-not-served.md); their loss against that at equal speeds was not measured again.

**Test.** `test_group_behind_a_periodic_gateway_is_learned` in `tests/policy/properties/test_serving.py`.
