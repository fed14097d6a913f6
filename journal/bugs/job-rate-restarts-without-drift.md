# The job rate restarted without drift

**Found by** a developer (a model), in the scheduling benchmark.

**Symptom.** A settled fleet's job rate rose to that of a new model, although the data had not changed.

**Cause.** The drift signal is the mean product of two updates, which is heavy-tailed. Two large, similar updates in one version raised its recent average above the threshold.

**Fix** (`fedpace-3`). A version's signal counts as at most eight times the usual one, and as at most an eighth of the recent average.

**Cost.** A real drift is noticed after at least three versions instead of one. The benchmark was not run again.

**Test.** `test_one_version_of_large_similar_updates_does_not_restart_the_job_rate` in `tests/policy/test_outages.py`.
