# An unchanged -0.0 became +0.0

**Found by:** an independent tester (a model), serving.

**How it showed.** A constant tensor that a mask had pruned changed its bits in the inference weights, if the model had running statistics.

**Cause.** The average `previous + share * (training - previous)` adds +0.0 to -0.0. Every policy's step does the same to a parameter or statistic whose updates are zero.

**Fix.** From format 5 on, the step keeps the parent's bits of every value that compares equal, in both sets of weights and for any policy.

**Cost.** Two passes over the weights per version.

**Test.** `tests/aggregation/test_signed_zeros.py`.
