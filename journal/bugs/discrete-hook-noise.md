# A hook with discrete noise let the served loss drift upward

**Found** as a lead by a model that reviewed the [earlier fix](hook-serves-worse-model.md), and reproduced by a developer (a model).

**Symptom.** A hook whose loss is 2% lower in a tenth or a half of its calls served versions that were 29% and 49% worse than the best, at a tolerance of 5%.

**Cause.** Two equal scores of the served weights counted as proof that the hook has no noise, so their distance from the logged score looked like new data. Accepted scores are the lucky ones, so the best loss rose each time.

**Fix.** A changed score is sampled six times. The publisher remembers the largest spread that it has seen, up to 10%, and a rise within twice that does not move the best loss.

**Cost.** Seven calls instead of three when the hook's data has changed. The spread was [not durable at first](hook-noise-is-forgotten.md).

**Test.** `test_discrete_noise_of_the_hook_does_not_let_regressions_add_up` in `tests/server/test_evaluator.py`.
