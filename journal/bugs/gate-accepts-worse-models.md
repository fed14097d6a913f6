# The gate accepted worse models

**Found by** an independent tester (a model), of the model, and by a review of the failures that this journal had recorded.

**Symptom.** With a log-likelihood that is negative on 35% of the meters, the served loss rose by 81%. In [replays](../validation-gate.md#tuning), 8 of 1,130 acceptances were 6 to 49% worse. After a week without reports, mode `auto` served a candidate that it had found worse.

**Cause.** A minority's negative losses were discarded as defects, and those were the devices that got worse. Pooled evidence could accept a candidate whose regression might be 10%. The end of gating served the latest candidate, whatever was known about it.

**Fix** (format 3). A negative loss is discarded only if it looks like an error code: a whole number, or the trial's only negative value. The bound on a pooled acceptance's regression is 2%. The gate does not end while its last measured candidate was worse, and when it ends it discards its candidates, so that the policy's own check judges the later ones.

**Not fixed.** Four of the eight acceptances were on a task whose loss is dominated by rare rows that the sample lacked. No test on a sample can see those; the bound of 2% does not either. I did not repeat the replays. `test_regression_on_a_few_devices_without_a_cohort_is_withheld` is expected to fail.

A later attempt raised the minimum sample. Three devices get so much worse that the fleet's mean rises by 40%, and the others gain 10%. Of 30 seeds, these accepted:

| Minimum reports | 300 devices | 3,000 devices | Mean duration with 3,000 |
|---|---|---|---|
| 32 (shipped) | 27 | 30 | 85 s |
| 128 | 5 | 27 | 356 s |
| 256 | 0 | 23 | 724 s |
| 512 | 0 | 28 | 1,484 s |

Only a census works, so I did not keep it. No rule on samples can: a trial that asks n of N devices misses all of k with a probability of about (1 − n/N)^k, and its reports are then those of a model that is better everywhere, which it must accept. Finding one of three among 120,000 meters with 95% certainty takes 76,000 validations for each served version. Even then, three huge losses are what defective firmware reports, and that must not freeze the model. A cohort gives such devices their own sample and a veto.

**Cost.** Small gains after large ones need more reports. On a synthetic falling loss with 300 validators and six seeds, the served loss was 3.2% above the newest version's instead of 2.9% at a noise of 30%, and unchanged at 5%. A fleet whose validators vanish after a `worse` decision keeps its served model, and reports `validators_silent`, until the operator acts.

**Test.** `tests/ledger/test_validation_recovery.py`, and the cases for format 3 in `test_insignificant_gain_is_accepted_only_at_the_risk_of_earlier_gains`.
