# One call of `iterate_batches` per epoch understated the job's work

**Found** as a lead by an independent tester (a model), model and clients, and reproduced in a unit test by a developer (a model).

**Symptom.** A job that its deadline ended after 64% of five epochs reported a `work_fraction` of 0.1, and 10 of its 100 samples.

**Cause.** Each call overwrote both fields, and the last one ran a single batch.

**Fix.** Finished calls add up. An abandoned one does not, since devices take one batch for the loss before training. A call after the deadline still yields one batch, because a caller may average each epoch's losses.

**Failed attempt.** The first fix also counted earlier calls towards `minimum_sample_count`. An independent tester (a model) showed a job that trained on 3 rows and reported 32. Each call now reaches the minimum by itself.

**A loop that ends early.** A caller that left its own epoch loop at the deadline reported 0.75 instead of 0.3. Within one job nothing can reveal the rest: loops of two and of five epochs make the same calls until then. So `iterate_epochs` lets a caller state them, and for an unchanged program the runner compares a late job with the number of calls in the device's last complete one. A device that has never completed a job is measured against the most epochs that it has started. That case stays an expected failure.

**Cost.** A whole pass of `iterate_batches` that only evaluates counts as work.

**Test.** `test_one_call_per_epoch_reports_the_work_of_all_epochs` and the two tests after it, in `tests/client/test_features.py`.
