# The group that was fitted first vetoed the others' gains

**Found by** a reviewer (a model), in an audit of the known issues. **Partly fixed.**

**Symptom.** A class that only slow devices have ended about 24% above its loss at the fleet's optimum.

**Cause.** A group could give back part of its gain only if the fleet gained more than the group lost. That ratio is 0 at the optimum, so the gate stopped short of it.

**Fix** (format 5). A group that keeps three quarters of its logarithmic gain may repay for any gain of the fleet, and the median device has no veto meanwhile. With validation, four seeds went from 1.26, 1.19, 1.29 and 1.16 times the loss at the optimum to 1.17, 1.19, 1.15 and 1.16.

**What remains.** The audit reached 1.07 by also lowering the policy's `_TRANSPORT_RATIO` from 2.5 to 1. That changes the policy's replay, and needs its full benchmark, so it was not tried here. Probes have no such rule.

**Cost.** By argument, a faulty cohort can cost the others a quarter of their logarithmic gain. That was not measured.

**Test.** `test_class_of_slow_devices_ends_near_its_loss_at_the_optimum`, whose limit of 1.1 is expected to fail. It replaces a test whose limit was below the class's loss at the optimum.
