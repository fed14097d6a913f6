# The gate's tolerance for a cohort added up over trials

**Found** as a lead by an independent tester (a model), model and clients, and reproduced on an embedded node by a developer (a model).

**Symptom.** The data of 70 devices drifted slowly. The served loss of the other 30, a declared cohort, rose by 11.8% in 12 hours and kept rising. Status had no problem.

**Cause.** Each trial compared a group with the version served at that time, so each acceptance could cost it another `max_regression_ratio`.

**Fix.** From format 3 on, each group has the sum of its relative changes in accepted trials, and that sum's variance. A candidate that would take the sum more than two standard errors above the tolerance is `group_worse`.

**Rejected, by reasoning only.** Measuring from a group's lowest loss would stall a cold start: fast devices are learned first, and give some of that gain back to slow ones.

**Cost.** A slow trade between cohorts is now withheld like a fast one, until the operator raises the tolerance. Late reports are not in the sum.

**Test.** `test_tolerated_regressions_of_a_cohort_do_not_add_up` and the two after it in `tests/ledger/test_validation_decisions.py`.
