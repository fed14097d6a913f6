# One validating device disabled the policy's check of the served model

**Found** as a lead by an independent tester (a model), model and clients, and reproduced on an embedded node by a developer (a model).

**Symptom.** 100 devices trained a pretrained linear model with a biased optimizer, and reported losses. Without validation, the served loss stayed at its start for 12 hours. With one validator, whose own data favoured the bias, it rose 2.3 times. A validator with typical data did no harm.

**Cause.** In mode `auto`, the first check-in of a validator set `StepContext.is_gated`, and the policy then ignored the losses of the whole fleet.

**Fix.** The ledger counts the first validators. `is_gated` and `is_validated` stay false until there are 12, or more than half as many as known devices. The gate still runs, on candidates that have passed the policy's check.

**Failed attempt.** The first fix kept its result once the validators were a majority. An independent tester (a model) connected one validator before 99 other devices, and the served loss rose 3.5 times. The count now goes on until it reaches 12. Another tester (a model) showed that it never began after an upgrade or a change from mode `required`, because an empty count meant a finished one. A flag now says that.

**Still open.** That case still rises 1.31 to 1.36 times. The check resumes from the newest candidate, which only the first validator then judges. That test is expected to fail.

**Rejected, by reasoning only.** Counting a trial's reports needs a candidate, which the policy's check delays by hours in every validating fleet. A higher quorum would hold the model forever.

**Cost.** About 11 more ledger records at each activation. With few validators, a version waits for both checks: when 8 validators' fleet grew to 100 devices, a drift took 3 hours to reach the served model, instead of 1 to 1.5. The count does not fall if validators leave while the gate lasts, and mode `required` is unchanged.

**Test.** `tests/ledger/test_validation_coverage.py`.

**Still open.** In mode `required`, and once 11 of 12 validators have left, the policy relies on the one that remains. On the ledger and default policy in memory, with scripted losses, that validator got version 23 served while 28 other devices reported that their loss had doubled. With one validator from the start in mode `auto`, the served weights stayed. No fix was attempted, and neither case was run on real processes. A fix needs a count of validators that also falls, and applies in mode `required`; it would reverse `test_policy_relies_on_a_required_gate`. The expected failures are two cases of `test_one_validator_cannot_accept_a_regression_of_the_fleet`.
