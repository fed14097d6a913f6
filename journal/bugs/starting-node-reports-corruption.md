# A starting node logged archived payloads as corrupt

Found by an independent tester (a model), history. No data was lost.

A node answers a request to verify a copy as soon as it listens, but learns the archive and the members from the ledger. It found no copy of a payload that only the archive had, and logged that every copy was corrupt or missing.

Until a cluster's node has caught up, it now answers that it is starting. That costs nothing.

**Test.** `test_starting_node_reports_no_corruption_of_data_that_it_cannot_find` in `tests/extents/test_domains.py`.
