# One outage ended the gate before its first report

**Found by:** independent tester (a model), review of fixes.

**How it showed.** The first validation request came late, and an outage followed. The gate ended at the next version, and a model with four times the loss was served.

**Cause.** The timeout is the lesser of the silence and the first request's age. Only the silence excluded downtime.

**Fix.** Downtime moves both forward (format 3).

**Cost.** None.

**Test.** `test_outage_after_a_late_first_request_does_not_end_the_gate` in `tests/ledger/test_validation_recovery.py`.
