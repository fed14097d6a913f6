# A record of failures could exceed the log's limit

**Found by:** an independent tester (a model), large fleets, from reading. It was reproduced in memory only.

**Cause.** A node logged all its counts, by label and code, in one record, and retries a record until it commits. During a partial import, 2,000 labels of the greatest length give 1.8 MB, so that node would never log a failure again, nor abort a release.

**Fix.** A record has at most 8,192 counts.

**Cost.** Further counts are logged an interval later.

**Test.** `test_failures_of_every_label_during_an_import_are_logged_in_records_that_fit` in `tests/server/test_failure_reports.py`.
