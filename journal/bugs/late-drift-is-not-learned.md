# A small model could not follow a later, large drift

**Found by** an independent tester (a model), on a real node with default settings.

**Symptom.** A head that started at 0 needed no correction for six hours, and then the optimum moved. FedBuff was back at a loss of 0.010 by hour 10. The default policy served 21.6 at hour 20.

**Cause.** The step's scale is fixed after 200 versions, so that diffusion cannot undo the annealing. A normalized step does not grow with the error.

**Fix.** The step is at least a plain step that is stable at the current staleness. The bound needs a mean update, over about 20 versions, of half the median norm. While it applies, the scale follows the weights again. The tester's case serves 0.012 at hour 10, and 0.010 from hour 18. A pretrained model that had served 1.8 or more at hour 20 then serves 0.010.

**What failed.** Without that condition, noise triggered the bound, and a development case without losses rose 33% above its minimum.

**Regression.** Another tester (a model) made the bound oscillate with partial jobs that remove 90% of their error, whose weights add up to over 2. Its rate is now divided by that total, and is 1 instead of 1.5. The figures above are from the higher rate.

**Second regression.** A third tester (a model) showed that the lower rate left partial jobs with a small effect at a loss of 4.8, 7.0 and 30 after 12 hours, where FedBuff had 0.01. The bound now grows up to fourfold while the trend keeps its direction: 0.025, 0.015 and 0.039. It also falls with a `learning_rate` below the default, which it had overridden. `tests/released/policies/test_fedpace_3_step_bounds.py` has both.

| Failed attempt | Result |
|---|---|
| The scale follows the weights whenever they have doubled | 3.3, 15 and 25: the usual step was near 0 for other reasons |
| Growth while each mean update agrees with the trend | An oscillation that turns in a plane agrees for ever, and diverged |

**No bug.** The count of restarts never falls. After a fault of three hours with five or six restarts, and a later drift, three runs still ended at 0.99 to 1.00 times FedBuff's loss, with and without its limit on the step.

**Rejected, by reasoning only.** A scale that follows the updates' size would grow with its own oscillation.

**Cost.** Two norms per step. FedBuff still recovers hours sooner.

**Test.** `test_small_model_follows_a_late_and_large_drift` and `test_least_step_is_stable_if_partial_jobs_remove_most_of_their_error` in `tests/policy/properties/test_learning.py`.
