# A model of mostly zeros had a size of 0

**Found** as a lead by a reviewer (a model), and reproduced by the policy's developer.

**Symptom and cause.** `fedpace-3` limits each value to six times the median magnitude before it takes the model's size. With over half of the values at zero, the size was 0, so the first updates counted as abnormal and got no weight.

**Fix.** The median is that of the non-zero values. A model of only zeros still gives its first two updates no weight, since nothing shows their size to be normal.

**Test.** `test_first_updates_of_a_sparse_model_are_not_abnormal` in `tests/policy/properties/test_tensor_scales.py`.
