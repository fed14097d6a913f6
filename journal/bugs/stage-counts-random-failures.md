# A stage judged non-finite losses by the sign of their surplus

**Found by** the developer (a model), while fixing [the gate's test of failures](failures-pass-the-gate.md).

**How it showed.** Three random NaN losses of the stable version hid a release that failed on a tenth of the stage, which was promoted. One more random NaN for the release than for stable aborted a good release.

**Cause.** The stage compared the two counts, and decided at once.

**Fix** (format 5). A stage uses the gate's [likelihood ratio](../failure-shares.md), with the gate's history of the served weights' failures and its stricter test after their growth. It asks for more reports while that is undecided. If none are left, it aborts if a surplus is the likelier explanation.

**Regression,** found by an independent tester (a model). The stage also inherited the ratio against a later, refused candidate, and aborted a healthy release without one non-finite report. It now starts from 1.

**Cost.** With random failures, a stage takes up to eight times `rollout.report_count` reports.

**Tests.** `test_stage_tells_random_failures_from_a_surplus` and `test_failures_of_a_later_candidate_do_not_count_against_a_release`.
