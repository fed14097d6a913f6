# A fleet at its data cap stopped validating

**Found by** an independent tester (a model), of the clients.

**Symptom.** Twelve devices under a cap of 50 MB sent 351 updates and one report in 13 days. The served version stayed at 21 while training reached 128.

**Cause.** A device was told to return when it could afford a job, and the job spent that allowance. A validation costs twice as much, since [served weights are no longer rounded](compact-transfer-rounds-frozen-values.md).

**Fix.** A device that announces `validation` waits until it could afford either. Check-in is not replayed, so this applies from format 2 on.

**Cost.** Such a device leaves the difference between the two unused, once per month. If one validation takes over 30% of the cap, nothing is reserved, and `validators_silent` reports the result.

**Test.** `test_device_that_trains_whenever_it_may_can_also_validate` in `tests/ledger/test_validation_cap.py`.
