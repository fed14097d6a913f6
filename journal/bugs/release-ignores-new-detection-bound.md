# A release ignores a new detection bound (open)

**Found by** an independent tester (a model), as a lead. A developer (a model) confirmed it on the state machine.

**Symptom.** A release had a measured recall of 0.5 when `detection.minimum.recall=0.9` was set, and became stable. A version that still waits is dropped. The manual promises neither an abort nor that the release continues.

**Cause.** Only the gate checks bounds, and a change of them [voids no approval](approvals-outlive-their-reference.md). A stage compares losses only. By reading, a release likewise continues without a threshold once `false_alarm_rate` is set; the stable version then has none either.

**No fix was tried.**

**Test.** The expected failure of `test_version_below_a_new_bound_does_not_become_stable`.
