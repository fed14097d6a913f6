# A starting node logged archived payloads as corrupt

Found by an independent tester (a model), history. No data was lost.

A node answers a request to verify a copy as soon as it listens, but learns the archive and the members from the ledger. It found no copy of a payload that only the archive had, and logged that every copy was corrupt or missing.

Until a cluster's node had caught up, it then answered that it was starting. [A later fix](verification-reports-erased-data.md) replaced that special case.

**Test.** `test_peers_request_reports_no_corruption_of_data_that_cannot_be_found` in `tests/extents/test_domains.py`.
