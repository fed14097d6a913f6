# One validating device disabled the policy's check of the served model

**Found** as a lead by an independent tester (a model), model and clients, and reproduced on an embedded node by a developer (a model).

**Symptom.** 100 devices trained a pretrained linear model with a biased optimizer, and reported losses. Without validation, the served loss stayed at its start for 12 hours. With one validator, whose own data favoured the bias, it rose 2.3 times. A validator with typical data did no harm.

**Cause.** In mode `auto`, the first check-in of a validator set `StepContext.is_gated`, and the policy then ignored the losses of the whole fleet.

**Fix.** The ledger counts the first validators. `is_gated` and `is_validated` stay false until there are 12, or more than half as many as known devices. The gate still runs, on candidates that have passed the policy's check.

**Failed attempt.** The first fix kept its result once the validators were a majority. An independent tester (a model) connected one validator before 99 other devices, and the served loss rose 3.5 times. The count now goes on until it reaches 12. Another tester (a model) showed that it never began after an upgrade or a change from mode `required`, because an empty count meant a finished one. A flag now says that.

**Rejected, by reasoning only.** Counting a trial's reports needs a candidate, which the policy's check delays by hours in every validating fleet. A higher quorum would hold the model forever.

**Cost.** About 11 more ledger records at each activation. With few validators, a version waits for both checks: when 8 validators' fleet grew to 100 devices, a drift took 3 hours to reach the served model, instead of 1 to 1.5.

**Test.** `tests/ledger/test_validation_coverage.py`.

## Three remaining cases

A developer (a model) showed that the policy still relied on one validator in mode `required`, and after the others had left. And when a fleet outgrew its validators, the check resumed from the newest candidate, which it had never seen.

**Fix.**

- The count applies in both modes, and a check-in counts for `validator_timeout_seconds`.
- While the policy relies on the gate, a trial's quorum includes validators that no trial has asked.
- When the check begins, the unchecked candidates are discarded, and the step reads the served weights. Without a candidate, no trial can change those during the step, so a replay agrees.

| Peak served loss over its start; embedded node, 100 devices, one run each | Before | After |
|---|---|---|
| Mode `required`, one validator | 3.37 | 1.00 |
| 99 of 100 validators leave; timeout of 4 hours, a trial every hour | 3.39 | 1.00 |
| The validator was the only device for 30 minutes | 1.26 | 1.00 |

**Failed attempt.** At first only a publication began the check. An existing test showed that a change from `fedbuff` to the default policy then treated withheld weights as checked. A change of policy and the removal of a hook now begin it too.

**Rejected, by reasoning only.** Restarting the count after a trial with few devices reacts sooner, but a fleet with three frequent validators and many rare ones could cancel every trial.

**Cost.** Mode `required` with few validators now waits for both checks: a drift reached the served model after 4 hours instead of 2.5. Its first version repeats the initial weights, as in mode `auto`. When 8 validators' untrained fleet grew to 100 devices, the served model began to improve after 4 hours instead of 1 to 2, and then was better. About 12 more records per half of `validator_timeout_seconds`, unless trials ask that many devices. Three validators that remain still decide alone until that timeout; that test is expected to fail. `test_policy_relies_on_a_required_gate` asserted the old rule, and was reversed.
