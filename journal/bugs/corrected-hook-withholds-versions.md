# A noisy hook that was corrected under the same name withheld better versions

**Found by** an independent tester (a model), as a regression of the [durable noise estimate](hook-noise-is-forgotten.md).

**Symptom.** A hook with 5% noise was made deterministic, on data with a 10% higher loss. The next 20 versions were each better than the served one, and all were withheld.

**Cause.** The rise of the served loss was within twice the old noise estimate, so the best loss stayed at a level that no version could reach.

**Fix.** Before a hook with a noise estimate withholds a version, it scores that version and the served weights up to 12 times each. The version is accepted if all of its losses are below all the served ones, and its first is below those of the validation gate's candidates. The best loss does not move.

**Rejected, by reasoning only.** A faster decay of the estimate, or raising the best loss after such an acceptance. A hook with discrete noise also gives equal scores for long, so either would let regressions add up again.

**Cost.** One more call for most withheld versions of a noisy hook, and at most 23. Until the loss nears the old best, a version must be better than the served one, and `max_regression_ratio` allows no slack.

**Tests.** `test_hook_that_is_corrected_under_the_same_name_serves_better_versions` and the two after it in `tests/server/test_evaluator.py`.
