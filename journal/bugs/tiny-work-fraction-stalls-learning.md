# Jobs with almost no work stalled learning

**Found by** an independent tester (a model), model.

**Symptom.** 5% of the devices reported a work fraction of 1e-6, and the model stopped improving.

**Cause.** A partial job's weight is divided by the square root of its work fraction. That weight also counted its base model in the delay correction, here a thousandfold, so the correction undid every step.

**Fix.** `fedpace-3` counts base models without that scaling. Below a work fraction of 1/32, the weight falls with the work.

**What failed.** With the second rule alone, a work fraction of 1/32 still raised the final loss 2.5 times.

**Cost.** With deadlines, 14 development cases ended at 0.99 to 1.03 times their loss without the first rule.

**Test.** `test_jobs_with_little_work_do_not_slow_the_others` in `tests/policy/properties/test_learning.py`.
