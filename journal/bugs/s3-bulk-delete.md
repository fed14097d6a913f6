# Nothing was erased on an S3 store without DeleteObjects

**Found by:** a developer (a model), from a report in obstore's upstream tracker.

**Cause.** The archive deletes one key at a time, but obstore sent each as `POST ?delete`, which some stores lack.

**Fix.** `disable_bulk_delete`, which obstore has from 0.11.0. The number of requests is the same.

**Test.** `test_deletion_needs_no_bulk_request` in `tests/extents/test_s3_requests.py`.
