# A small model could not follow a later, large drift

**Found by** an independent tester (a model), on a real node with default settings.

**Symptom.** A head that started at 0 needed no correction for six hours, and then the optimum moved. FedBuff was back at a loss of 0.010 by hour 10. The default policy served 21.6 at hour 20.

**Cause.** The step's scale is fixed after 200 versions, so that diffusion cannot undo the annealing. A normalized step does not grow with the error.

**Fix.** The step is at least a plain step that is stable at the current staleness. The bound needs a mean update, over about 20 versions, of half the median norm. While it applies, the scale follows the weights again. The tester's case serves 0.012 at hour 10, and 0.010 from hour 18. A pretrained model that had served 1.8 or more at hour 20 then serves 0.010.

**What failed.** Without that condition, noise triggered the bound, and a development case without losses rose 33% above its minimum.

**Regression.** Another tester (a model) made the bound oscillate with partial jobs that remove 90% of their error, whose weights add up to over 2. Its rate is now divided by that total, and is 1 instead of 1.5. The figures above are from the higher rate.

**Rejected, by reasoning only.** A scale that follows the updates' size would grow with its own oscillation.

**Cost.** Two norms per step. FedBuff still recovers hours sooner.

**Test.** `test_small_model_follows_a_late_and_large_drift` and `test_least_step_is_stable_if_partial_jobs_remove_most_of_their_error` in `tests/policy/properties/test_learning.py`.
