# A repeated failure report counts as two failed jobs (open)

**Found by** an independent tester (a model), as a lead. A developer (a model) confirmed it with the Python client and an embedded node.

**Symptom.** Under a data cap, a device's first failed job of the month delayed its next one, although the manual says that it is free.

**Cause.** The check-in that reports the failure is offered the next job. If that response is lost, the client repeats the report, which then looks like that job's failure. The error only withholds a job, so the cap holds.

**No fix was tried.** The report would have to identify its job.

**Test.** The expected failure of `test_first_failed_job_is_free_after_a_lost_response`.
