# A model at its optimum raised `served_model_held`

**Found by** an independent tester (a model), model. Still open.

**Symptom.** With a pretrained model at its optimum and no validation, the problem was raised for 13 of 16 hours.

**Cause.** The hold is real: noise makes the training weights slightly worse than the optimum.

**Rejected.** Raising it only beside a rising trend. In two runs on an embedded node with a biased optimizer, it was the only problem, so that rule would hide a faulty fleet.

**Test.** `tests/server/test_converged_hold.py`, expected to fail.
