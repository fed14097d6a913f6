# With a plan, a cohort's regressions added up, and unserved gains excused them

**Found** by an independent tester (a model), serving. The reset of `loss_excess` was that tester's lead.

**Symptom.** Twelve releases that each cost a cohort 1.2% raised its loss by 15%, with a tolerance of 2%. With manual promotion, the gate accepted a candidate that was 30% worse for a cohort.

**Cause.** The gate sums each group's changes over acceptances. Every promotion, abort, pin and `unpin` reset the sums, as if unknown weights were served. And an acceptance was added although its version only waited, so gains against the same stable weights counted again and again.

**Fix.** From format 5 on, the sums describe the stable weights. An accepted version takes its sums into its channel, and they replace the gate's when it becomes stable. A command that leaves the stable weights as they are keeps them, and also the finding of harm that keeps silent validators in force. Only a rollback, or a version without the gate's approval, resets them. Trials, losses, hooks, promotions, aborts, pins and rollbacks now all change the stable version in `channels.set_stable_version`.

**Failed attempt.** At first, promoting an accepted version by its number still reset the sums if a later acceptance had replaced its offer; that was a further tester's lead (a model). Its groups' changes now come from its trial's summary. Its own part of `loss_excess` and of the median's rise is not added.

**Cost.** A plan no longer lets a slow trade between cohorts through; raise `validation.max_regression_ratio` for that. An upgrade with a waiting version or a release resets the sums once.

**Test.** `test_tolerated_regressions_of_a_cohort_do_not_add_up_over_commands` and the four after it in `tests/rollout/test_waiting_versions.py`.
