# The gate discarded the reports that showed harm

**Found by** an independent tester (a model), workflows.

**Symptom.** A candidate with a NaN loss on a quarter of the fleet was accepted. So was one that doubled the mean loss, if the harmed devices had equal data, as vacant homes do.

**Cause.** While they were a minority, `estimate_paired_losses` took every huge or non-finite loss, and every repeated pair of losses, for a defect of the device. A trial's only negative loss counted as an error code too, which hid the same harm to a log-likelihood.

**Fix** (format 5). A device's defect affects either model, so huge losses count once the candidate has more of them than the served weights. A surplus of non-finite ones makes the decision `worse`. Equal reports count. The exception is a loss that is the same for both models and above ten times the median: it changes no difference, but would widen the tolerances. After a harmful trial, a small fleet's next trial waits for all online validators, not for 90%, since each trial was a chance to omit the harmed device.

Probes had the same mistake: each arm dropped its huge and missing losses. If only the candidate's arm has them, the trial now accepts nothing, and six make it `worse` (`test_unusable_losses_are_harm_if_only_the_candidate_has_them`).

**Regression.** Another tester (a model) showed that a fifth of the devices with the constants 9.0 and 0.1 then excused 150 small regressions, 30% in all. A repeated gain is now discarded once a trial has accepted it (`test_constant_false_gain_of_a_fifth_serves_no_growing_regression`).

**Still open,** from a third tester (a model), with expected failures and no attempt yet:

- A node refuses an upload whose loss is NaN, so that probe only counts as lost (`test_candidate_whose_probes_are_refused_on_a_quarter_of_the_fleet_is_withheld`).
- Devices that never report a loss disable the probes' rule (`test_devices_that_never_report_a_loss_do_not_hide_the_candidates_missing_losses`). A sequential test of the arms' lost and unusable probes would cover both.
- With 2% of random failures, a candidate that always fails on a tenth passes sooner or later, since each trial tests its surplus alone. The allowance above made that likelier: 6 of 6 runs, after 2 of 5 (`test_random_failures_do_not_excuse_a_candidate_that_always_fails_on_a_tenth`).
- A constant false gain with noise is not recognized. That needs each device's earlier report.

**Cost.** Firmware that always fails on its second model now holds the served model, and firmware with a constant false gain counts for one acceptance. Valid devices send the same reports until then. If 2% of all losses failed at random, 8 of 28 trials ended without an acceptance, so the surplus must now exceed what the served weights' own failures explain.

**Test.** `test_equal_or_non_finite_harm_to_a_fifth_of_the_fleet_is_withheld` and the following tests in `tests/serving/test_decisions.py`. They replace three cases of `test_a_fifth_of_absurd_validators_changes_no_outcome`, which required the bug.
