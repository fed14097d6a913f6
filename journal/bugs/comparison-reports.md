# `simulate` and `compare` gave wrong results

**Found by** an independent tester (a model), usage.

| Symptom | Cause | Fix |
|---|---|---|
| With `validation.mode=required`, every baseline served version 0, and set the target | Baselines lost their validators, but kept the mode | They get the default validation settings |
| With `evaluation.hook`, every simulation served version 0 | No hook runs, but the ledger waited for one | The virtual coordinator drops the setting |
| The headline named a baseline that its ratio was not measured against | It named the best median, but each seed is scored against its own fastest baseline | It names those baselines |
| A median of 1.04 had the range 1.0 to 1.0 | Different precisions | Both have two decimals |
| Trial counts exceeded `--trials` | The count covered two searches, and starting points ignored the limit | Each search has its own count, and the limit includes starting points |

**Cost.** With `--trials` below 4, fewer starting points are tried. `trial_count` in the JSON is now per target.

**Tests.** The last four of `tests/simulation/test_comparison.py`, which failed before the fix.
