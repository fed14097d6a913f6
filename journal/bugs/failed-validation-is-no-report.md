# A candidate that many validators could not run was accepted

**Found by** an independent tester (a model), gate and roll-out.

**How it showed.** On 40% of the devices, `validate` raised `JobFailedError("inference")` for the candidate. The gate and a stage accepted it. With a NaN loss instead, both refused it.

**Cause.** The Python runner sent the failure with its next check-in, and no report. That failure counts only against a release that the device has, so the other devices decided alone.

**Fix.** The runner reports a NaN loss for a model that raises `inference`. It does so for the served model too, or random failures would count only against the candidate. If both fail, it reports nothing.

**Limit.** Other firmware must send that NaN itself, as the protocol now says. The coordinator does not turn a failure into a report: it lacks the served loss, and firmware before 0.5.0 names no version. `test_candidate_that_many_validators_cannot_run_is_withheld` is the expected failure.

**Cost.** A device that cannot run the served model also scores the candidate.

**Test.** `test_failed_validation_names_its_model_and_the_cycle_continues`.

**Regression.** Another tester (a model) found that a stage of format 4 takes the runner's new NaN for the stable model as the largest gain. With nodes of 0.4.0, 8 such devices among 30 got a release promoted that was 50% worse. A request for validation now has `accepts_served_nan` from format 5 on, 26 more bytes, and without it the runner sends no such report. Omitting those reports always would make random failures look like the candidate's. `test_failure_of_the_served_model_is_no_report_before_format_5` shows it.
