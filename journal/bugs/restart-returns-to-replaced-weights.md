# The policy restarted from weights that were no longer served

**Found** by an independent tester (a model), serving. The case of a change of policy was that tester's lead.

**Symptom.** An operator promoted a trained version. After a few seconds of faulty updates, training returned to version 0 after every trial, each time with a smaller radius, and never caught up. A switch to the default policy likewise returned to the other policy's withheld weights.

**Cause.** The policy keeps its first weights as the target of a restart, and took them for served until a trial accepted a candidate. A promotion or a pin serves other weights without a trial.

**Fix.** From format 5 on, the state machine compares the stable digest with the previous one after each record that invalidates a step, so no path can bypass it. A step gets the version of the last change, and the policy then drops the target, as it does after an acceptance. At a start, the step says whether the first weights are the served ones. The policy's name and stored state are unchanged: format 4 passes no such version.

**Rejected, by reasoning only.** Giving each step the served weights would let it restart from them. A report can replace them during a step, so replay would need a retained copy, and a record of its loss. A digest in the policy's state cannot be read by a node of 0.4.0.

**Cost.** Format 4 did not store the time of the last change, so the upgrade drops the target unless version 0 or the last rollback is served. A radius that the bug has already reduced grows by a quarter with each acceptance; a change to another policy and back resets it. The comparison was not timed.

**Test.** `tests/rollout/test_policy_restart.py`.
