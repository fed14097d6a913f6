# At format 4, the new code and release 0.4.0 reached different states

**Found** by an independent tester (a model), upgrades, before any release had the bug.

**Symptom.** A hook accepted a waiting version, and was removed before its promotion. Once reported losses served the next version, nodes of 0.4.0 still had the hook's scores and new nodes had none. `verify` then reported a snapshot that differs from the replay.

**Cause.** [Routing every change of the stable version through one function](regressions-add-up-in-releases.md) also replaced the scores, at every format. No recorded history has that order of commands.

**Fix.** The review of losses passes the present scores on. From format 5 on they are empty there, since a change of the hook also clears the offers' scores.

**Cost.** None.

**Test.** `test_losses_keep_a_removed_hooks_scores_at_format_4` in `tests/rollout/test_waiting_versions.py`.
