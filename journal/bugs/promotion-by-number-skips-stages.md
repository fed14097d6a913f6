# A promotion by number skipped the whole plan

**Found** by an independent tester (a model), roll-out and gate.

**Symptom.** Version 1 was in the plan's last stage. `fedpace rollout promote DIR 2`, without `--to`, made version 2 stable for every device. One stage earlier, the same command was refused.

**Cause.** The command and the node both took the next stage of the release in progress, whichever version was named.

**Fix.** One function, `get_default_stage`, gives another version the plan's first stage, which is refused until the release has ended. The record holds the resolved stage, so replay is unchanged.

**Cost.** Replacing a release at once needs `--to stable`.

**Test.** `tests/rollout/test_default_stage.py`.
