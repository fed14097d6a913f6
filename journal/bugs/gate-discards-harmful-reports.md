# The gate discarded the reports that showed harm

**Found by** an independent tester (a model), workflows.

**Symptom.** A candidate with a NaN loss on a quarter of the fleet was accepted. So was one that doubled the mean loss, if the harmed devices had equal data, as vacant homes do.

**Cause.** While they were a minority, `estimate_paired_losses` took every huge or non-finite loss, and every repeated pair of losses, for a defect of the device. A trial's only negative loss counted as an error code too, which hid the same harm to a log-likelihood.

**Fix** (format 5). A device's defect affects either model, so huge losses count once the candidate has more of them than the served weights. A surplus of non-finite ones makes the decision `worse`. Equal reports count. The exception is a loss that is the same for both models and above ten times the median: it changes no difference, but would widen the tolerances. After a harmful trial, a small fleet's next trial waits for all online validators, not for 90%, since each trial was a chance to omit the harmed device.

Probes had the same mistake: each arm dropped its huge and missing losses. If only the candidate's arm has them, the trial now accepts nothing, and six make it `worse` (`test_unusable_losses_are_harm_if_only_the_candidate_has_them`).

**Regression.** Another tester (a model) showed that a fifth of the devices with the constants 9.0 and 0.1 then excused 150 small regressions, 30% in all. A repeated gain is now discarded once a trial has accepted it (`test_constant_false_gain_of_a_fifth_serves_no_growing_regression`).

A third tester (a model) found that [failures](failures-pass-the-gate.md) and [noisy false gains](noisy-false-gain-excuses-regressions.md) still passed.

**Cost.** Firmware that always fails on its second model now holds the served model, and firmware with a constant false gain counts for one acceptance. Valid devices send the same reports until then. If 2% of all losses failed at random, 8 of 28 trials ended without an acceptance, so the surplus must now exceed what the served weights' own failures explain.

**Test.** `test_equal_or_non_finite_harm_to_a_fifth_of_the_fleet_is_withheld` and the following tests in `tests/serving/test_decisions.py`. They replace three cases of `test_a_fifth_of_absurd_validators_changes_no_outcome`, which required the bug.
