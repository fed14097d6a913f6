# One call of `iterate_batches` per epoch understated the job's work

**Found** as a lead by an independent tester (a model), model and clients, and reproduced in a unit test by a developer (a model).

**Symptom.** A job that its deadline ended after 64% of five epochs reported a `work_fraction` of 0.1, and 10 of its 100 samples.

**Cause.** Each call overwrote both fields, and the last one ran a single batch.

**Fix.** Finished calls add up. An abandoned one does not, since devices take one batch for the loss before training. A call after the deadline still yields one batch, because a caller may average each epoch's losses.

**Failed attempt.** The first fix also counted earlier calls towards `minimum_sample_count`. An independent tester (a model) showed a job that trained on 3 rows and reported 32. Each call now reaches the minimum by itself.

**Still open.** A caller that leaves its epoch loop early reports too much work, since the library does not know the planned epochs. Loops of two and of five epochs that end in the second make identical calls, so no fix is possible without `epoch_count`. That test is expected to fail.

**Cost.** A whole pass of `iterate_batches` that only evaluates counts as work.

**Test.** `test_one_call_per_epoch_reports_the_work_of_all_epochs` and the two tests after it, in `tests/client/test_features.py`.
