# Check-ins during slow transfers were logged as probes

**Found by** an independent tester (a model), operator's tools. It is a regression of the fix that lets a rollback reach a device during a transfer, and was never released.

**How it showed.** 400 healthy `run_device_async` devices without validation needed 33 s for each transfer. After nine minutes version 0 was still served, and trials ended as `too_few_reports`. Without those check-ins, the first model was served after 6.4 minutes.

**Cause.** The runner checks in after 30 s of a transfer, and ignores a `train`. The node took it for a job, so two of three probes were never run, and counted as lost.

**Fix.** Such a check-in has the header `Fedpace-Job-In-Progress`. The node answers as before, but logs no job, takes none from the job rate, and starts none for the data cap. Omitting the check-ins would hide a rollback again, and the node cannot infer the case: a device that has lost its job asks in the same way.

The tester's script now serves its first model after 6.1 minutes.

**Cost.** One optional header. A node of 0.4.0 ignores it, so a slow fleet's Python clients should be upgraded after the nodes. The C example programs check in only after an upload's call has failed, and still without the header.

**Tests.** `test_check_in_during_a_job_logs_and_admits_no_other_job`, and `test_transfer_without_an_end_does_not_hide_a_rollback`.
