# After a hook's removal, status named a withheld version as served

**Found by:** independent tester (a model), checking the fixes of the policy and the status.

**How it showed.** Status gave the served loss as 4.01 instead of 0.0105, and named a version that the hook had withheld. A rollback to it would have served harmful weights.

**Cause.** Status assumed that a hold keeps the weights of the version before it. After a hook or the gate, it keeps the last accepted ones.

**Fix.** The timeline records the served version and, separately, the start of the hold, so the withheld versions between them keep their own losses. For a past hold, the source is found by its digest among the versions in memory. After training had recovered, the rerun still gave 0.99, because the smoothed loss reached back to the harmful versions. It now stops at a twentyfold fall (`test_served_loss_omits_the_reports_before_a_steep_fall`).

**Cost.** One field in the state.

**Test.** `test_hold_after_a_hook_names_the_accepted_version` in `tests/server/test_withheld_training_loss.py`.
