# Most devices got worse, and status raised no problem

**Found by** a developer (a model), as a cost of the [fix for high losses](trend-ignores-high-loss-group.md).

**Symptom.** The loss of a faulty 16% fell from 20 to 0.7, and the others' rose by 60%. The trend was `unknown`, with no problem.

**Cause.** Learning a minority with valid data gives the same reports, and `training_stalled` would be false for it, so a rise of under twofold was excused.

**Fix.** The two cases cannot be told apart, but the rise is real in both. It now raises `majority_regressed`, whose runbook leaves the decision to the operator. A rise that a growing share of cut losses explains does not count.

**Cost.** The problem is also raised, until the next rollback, when a valid minority costs the others a quarter.

**Tests.** The last two in `tests/server/test_trend.py`.
