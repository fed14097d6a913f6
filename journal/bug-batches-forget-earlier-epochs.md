# One call of `iterate_batches` per epoch understated the job's work

**Found** as a lead by an independent tester (a model), model and clients, and reproduced in a unit test by a developer (a model).

**Symptom.** A job that its deadline ended after 64% of five epochs reported a `work_fraction` of 0.1, and 10 of its 100 samples.

**Cause.** Each call overwrote both fields, and the last one ran a single batch.

**Fix.** Finished calls add up. An abandoned one does not, since devices take one batch for the loss before training. A call after the deadline still yields one batch, because a caller may average each epoch's losses.

**Cost.** A whole pass of `iterate_batches` that only evaluates counts as work.

**Test.** `test_one_call_per_epoch_reports_the_work_of_all_epochs` in `tests/client/test_features.py`.
