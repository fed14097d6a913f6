# A stage was promoted although its mean loss doubled

**Found** by two independent testers (models), workflows and serving. The unusable reports were found by a code review (a model).

**Symptom.** An eighth of a stage's devices had twelve times their loss, and the others gained 40%. The mean doubled, and the release was promoted with "-20.3%". Reports of `nan` and `nan` counted as no change, and passed a stage alone.

**Cause.** A stage had its own estimator: the mean of each device's relative change, bounded by 2.

**Fix.** From format 5 on, a stage stores both losses and calls the gate's `estimate_paired_losses`. The verdict is on the mean loss. The estimate with large reports scaled down decides only if it shows a regression and the mean's gain is not significant, or if that regression is. Pairs of equal zeros, error codes or non-finite losses are no reports, even as a majority. The mean has a wider error than the bounded changes had, so a stage could wait for more reports than it has validators; after `validation.maximum_interval_seconds`, `rollout.report_count` reports suffice. Late reports can reopen a stage that has passed. The upgrade restarts an open stage's trial.

**Failed attempt.** Letting the scaled estimate decide only when it was significant passed a stage in which one device in 64 claimed a gain from 5,000 to 1, and every other lost 50%.

**Cost.** One device whose loss is not finite only for the release now aborts it; before, it doubled the sample. A fleet whose losses are all exactly 0 stalls a stage, and needs `rollout.report_count=0`. Each report recomputes the estimate; that was not timed.

**Test.** `test_stage_decides_by_the_mean_loss` and the four after it in `tests/rollout/test_stage_trials.py`. Two cases of `test_next_stage_decides_from_its_own_devices` asserted the bug: they promoted a mean loss of 1.25 times the stable one, and an overflow.
