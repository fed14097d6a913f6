# Unequal dataset sizes froze the served model

**Found by** an independent tester (a model), model.

**Symptom.** Devices trained one epoch on 16 to 1,024 rows. Version 0 was still served after 4,622 versions.

**Cause.** The policy took a long upper tail of the first updates' norms for diverging local training. A stable job's norm also grows with its sample count. The hold ended only after a 15% fall of the loss, which this start could not reach.

**Fix.** At first, each norm was divided by the square root of its sample count. That froze the served model if devices did equal work and reported unequal counts. `fedpace-3` now has no such hold: it [compares](pretrained-start-gets-worse.md) the devices' reports on new and served weights, and ignores sample counts. On a real node, equal work with counts from 16 to 1,024 reached the optimum within two hours.

**Test.** `test_unequal_dataset_sizes_are_not_divergence` in `tests/policy/properties/test_tensor_scales.py`.
