# A corrected report rate or report timeout had no effect

**Found by** independent testers (models), of the ledger, of operations and of the leads.

**Symptom.** After `max_reports_per_hour` was raised from 1, no trial started for many hours. After `report_timeout_seconds` was lowered from a week, the running trial kept waiting.

**Cause.** The gate stored two times that it had derived from the old values: when its requests are paid off, and when it next reviews the trial.

**Fix** (format 3). A change of settings scales the remaining wait by the old rate over the new one, never upward, and reviews the open trial at the next event. It has no cost.

**Test.** `test_raised_report_rate_ends_the_wait` and `test_lowered_report_timeout_ends_the_wait` in `tests/ledger/test_validation_recovery.py`.
