# A loss in training mode hides damage to a batch-norm model

**Found by** an independent tester (a model), checking the [policy's check](pretrained-start-gets-worse.md). **Open** for devices that report such a loss, or none.

**Symptom.** With skewed classes, a pretrained classifier was served at 16% above its starting loss, and at 46% above it without losses.

**Cause.** Each device normalizes with its own batch statistics. Training lowers that loss, and raises the one under the running statistics, which no header then shows.

**Change.** The docs and the example report the loss in evaluation mode. With it, the same task stayed at its starting loss, and the status reported `served_model_held`.

**Tried.** Two designs were evaluated on the served weights of the test's runs, without being built. The first is the limit of any recalibration. The last column starts from weights with noise of 0.02.

| Served weights | Peak over the start, with losses in training mode | Without losses | Final loss over FedBuff's |
|---|---|---|---|
| The default | 1.62 | 2.67 | 0.96 |
| With the population's exact statistics | 1.21 | 1.27 | Not measured |
| Half of the change | 1.08 | 1.37 | 1.31 |
| FedBuff | 3.21 | 3.21 | 1 |

A threshold on the gain would hardly separate the cases: the loss in training mode fell by 5% in the harmful run, and by 7.5% in the one whose true loss fell by 69%.

Two more were built on a later source, whose default has lower peaks. One run each:

| Design | Peak with losses in training mode, 100 devices | 400 devices | Without losses, 100 devices |
|---|---|---|---|
| The default | 1.56 | 1.23 | 1.34 |
| Accepting only a significant gain | 1.04 | 1.21 | 1.34 |
| Keeping the starting statistics | 3.77 | Not run | 4.10 |

With 400 devices, the second design ended at its peak of 1.21, where the default recovered to 0.93. It was not kept.

**Test.** `test_batch_norm_model_is_protected_by_losses_in_training_mode` in `tests/policy/properties/test_known_issues.py` is expected to fail.
