# With a group of high losses, the trend contradicted the mean loss

**Found** as a lead by an independent tester (a model), model, and reproduced by a developer (a model), who found the second symptom with generated reports.

**Symptom.** An anomaly detector's mean loss fell from 0.50 to 0.045, and status said `rising` and `training_stalled` for ten hours. Conversely, after a group's high losses had been learned, every device's loss rose tenfold, and status said `unknown`, with no problem.

**Cause.** A fall of the full mean overrode `rising` unless the cut mean had doubled since the start. Meters without anomalies start near 0, so any useful detector multiplies their loss. And a comparison with the start cannot see a rise from a later minimum.

**Fix.** `rising` stays if the full mean is significantly a quarter above any eighth of the history. Otherwise a rise of the others' loss is `majority_regressed`, whatever its size.

**Cost.** That detector still raises a problem, which is true: most meters' loss has risen, and the reports cannot show whether the minority's data is valid. The test that expected `rising` for a fivefold rise of the others now expects `majority_regressed`.

**Still open.** With generated reports in which 5 to 30% of the devices improve from a loss of 500 and the others stay at 1, up to 9 of 40 answers had a false `training_stalled` or `majority_regressed`, before the fix too. The group's share of a few dozen reports moves the cut mean.

**Failed attempt.** Requiring three standard errors for `majority_regressed` removed 20 of 32 false comparisons, but also 37 of 69 true ones, with a rise of 60%. Requiring them only if the error exceeds 20% removed 2 false ones.

**Tests.** In `tests/server/test_trend.py`: `test_gain_of_high_losses_does_not_excuse_a_rise_of_the_others` and the next one. The last test is expected to fail.
