# The evaluation hook passed far worse models

**Found by** independent testers (models), of operations, the ledger and usage.

**Symptoms and causes.** Each was a baseline that had outlived its inputs.

| Trigger | Baseline |
|---|---|
| Another hook, with a smaller unit | The old hook's best loss |
| A hook set while the validation gate held a candidate | That candidate, which no hook had approved |
| The hook's process died while it scored the served weights | The new version itself |
| 0.1% noise in the score | The previous version, since noise looked like new data |

`model_regressed` also stayed in the status after the hook was removed.

**Fix.** Every evaluation scores the served weights with the hook in force, and a failure withholds the version. A changed score counts as new data only if repeated calls show that noise does not explain it. The served version then keeps its relative distance from the best. At format 3, a change of hook discards the logged scores and the gate's candidates, and an evaluation names its hook.

Withholding whenever the served weights have no score would freeze an untrained model whose loss is not finite. That case is told from a temporary failure by alternating three calls on each version.

**Cost.** At least two calls of the hook per evaluation instead of one, and usually three for a noisy hook.

**Test.** `tests/server/test_evaluator.py`.
