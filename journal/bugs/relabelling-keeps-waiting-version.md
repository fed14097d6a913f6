# An exclusion that ended by relabelling kept the waiting version

**Found** by an independent tester (a model), roll-out and gate.

**Symptom.** Half of a fleet was excluded as `firmware=2.1`, and the gate accepted a version without it. After those devices were relabelled, `rollout promote` served that version, and the fleet's loss went from 1.04 to 1.97. `jobs include` dropped it, as the manual says.

**Cause.** Only a change of the settings [dropped a waiting version](release-bypasses-new-gate.md).

**Fix.** From format 5 on, a label record that ends any device's exclusion drops it too, if devices gate the versions. Otherwise no device had a say, and a running step may read the offer, which a label record must not change.

**Cost.** While devices keep leaving an excluded label, a waiting version rarely lasts until a manual promotion. The operator can promote it by its number.

**Limit.** A trial that is open when devices return keeps its sample, as it does after `jobs include`. Restarting it would let a slow firmware update prevent every acceptance.

**Test.** The tests of relabelling in `tests/rollout/test_unasked_validators.py`.
