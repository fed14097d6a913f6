# A minority's valid updates got weight 0 for ever

**Found by** an independent tester (a model), on a real node with default settings. **Partly fixed.**

**Symptom.** A head that started at 0 suited 85% of the meters. All 395 updates of the others got weight 0, and the served loss stayed at 0.071. FedBuff reached 0.010.

**Cause.** An update is abnormal above half of the weights' norm, which only those updates could have raised. The step size follows that norm too.

**Fix.** If the model starts near 0, a group whose large updates come with equally large losses sets a floor for both. Faulty arithmetic gives large updates with ordinary losses. The group must appear early, so a later fault cannot raise the floor. The tester's case ends at 0.010, and 24 of the updates get weight 0.

**What failed.**

| Attempt | Result |
|---|---|
| Admitting those updates, with the usual steps | 60 and 147 times FedBuff's loss in the test: the weights grew too slowly |
| A floor of twice their norm for the step's scale, instead of ten times | About 30 times FedBuff's loss |
| The floor for a start of any size | A pretrained model ended at 1.8 times FedBuff's loss instead of 9.7. But 15% of devices with wrong targets raised the others' loss 4 to 5 times on two of four seeds, instead of by 2% |

**Cost.** Near 0, devices whose data is wrong from the start count as such a group, up to 200 times the median norm.

**Still open** for larger starting weights, and for devices that report no loss.

**Tests.** `test_zero_model_learns_from_a_minority_with_large_updates` and `test_zero_model_ignores_large_updates_with_ordinary_losses` in `tests/policy/properties/test_unequal_losses.py`. `test_rare_group_far_from_a_pretrained_model_is_learned_as_under_fedbuff` in `test_known_issues.py` is expected to fail.
