# A minority's valid updates got weight 0 for ever

**Found by** an independent tester (a model), on a real node with default settings. **Open.**

**Symptom.** A head that started at 0 suited 85% of the meters. All 395 updates of the others got weight 0, and the served loss stayed at 0.071. FedBuff reached 0.010.

**Cause.** An update is abnormal above half of the weights' norm, which only those updates could have raised. The step size follows that norm too.

**Undone.** For a model that starts near 0, an early group whose large updates came with equally large losses set a floor for both. The tester's case ended at 0.010. But wrongly scaled data has large losses too: another tester (a model) scaled the targets of 8% of the meters, and the head no longer learned at all. Either rule breaks one of the two fleets. Under the present one, the status names the ignored devices.

**Other attempts.**

| Attempt | Result |
|---|---|
| Admitting those updates, with the usual steps | 60 and 147 times FedBuff's loss in the test: the weights grew too slowly |
| A floor of twice their norm for the step's scale, instead of ten times | About 30 times FedBuff's loss |
| The floor for a start of any size | A pretrained model ended at 1.8 times FedBuff's loss instead of 9.7. But 15% of devices with wrong targets raised the others' loss 4 to 5 times on two of four seeds, instead of by 2% |
| Clipping at 41 medians instead of 11, with and without a limit of 16 instead of 4 for abnormal updates | That pretrained model ended at 9.7 and 10.3 times FedBuff's loss on two seeds, instead of 9.7 and 3.3 |

**Tests.** `test_zero_model_ignores_a_minority_with_a_wrong_scale` in `tests/policy/properties/test_unequal_losses.py` fails with that floor. `test_zero_model_learns_from_a_minority_with_large_updates` and `test_rare_group_far_from_a_pretrained_model_is_learned_as_under_fedbuff` in `test_known_issues.py` are expected to fail.
