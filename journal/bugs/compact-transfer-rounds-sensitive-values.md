# Compact downloads damaged a model with sensitive trained values

**Found by** an independent tester (a model), model and clients.

**Symptom.** A pretrained model with learnable frequencies was served at 58 to 71 times its loss, with no problem in status. FedBuff did the same.

**Cause.** The rounding error was bounded by the whole update's norm, so a tensor whose own updates were far below its float16 spacing was rounded too. The policy's baseline and probes were also rounded, so its reference was the damaged loss.

**Fix.** Each tensor's error must also be under half of its part of a typical update. Training weights that equal the served ones are rounded only if that is exact. Replay does not repeat these choices, so they apply in every format.

| Served loss, from 0.0025; one run each | Before | After |
|---|---|---|
| The tester's case | 0.145 to 0.175 | 0.0025 |
| Under FedBuff | 0.22 | 0.0025 |
| All values in one tensor | 0.17 | 0.0024, with `training_stalled` |
| That under FedBuff | Not run | **0.20** at its peak |

**Remainder.** Sensitive values that share a tensor with ordinary ones are still rounded for training. One version's sum cannot show a single value's typical update, since some of thousands are always near 0. Such a model needs `scheduling.compact_transfers=false`.

**Failed attempt.** A limit on the share of values that fail the tensors' test individually. In `correlated` with 300 devices, that share has a median of 21% for the autoencoder and 20% for the forecaster, and reaches 47% and 57%. The tester's sensitive values are a third of that model, and would be far fewer in a larger one, so no limit separates them.

**Cost.** In `correlated` with 300 validating devices, 0.6% of the autoencoder's versions and none of the forecaster's lose their compact form. Without validation, the baseline and the probes of the served weights are float32. A model with one tensor that barely trains downloads float32.

**Tests.** The last two in `tests/aggregation/test_compact_weights.py`; the remainder is an expected failure.
