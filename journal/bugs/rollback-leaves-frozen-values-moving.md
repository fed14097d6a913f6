# Frozen values kept moving after a rollback

**Found by** an independent tester (a model), model.

**Symptom.** One device with old firmware trained a frozen half of a layer. After a rollback to before that update, those values still moved with every version.

**Cause.** A preconditioned step mixes a layer's values, and a mask confines it to those that an update has changed. A rollback kept the mask.

**Fix.** `fedpace-3` clears the mask in `resume_state`. It has no cost.

**Test.** `test_rollback_freezes_values_whose_only_update_it_undoes` in `tests/policy/properties/test_tensor_scales.py`.
