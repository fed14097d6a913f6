# On overloaded links, nodes logged erased data as corrupt

**Found by:** an independent tester (a model), overload. No data was lost.

**How it showed.** With an archive and an erasure age of 40 s, nodes logged `request found corrupt data` for snapshots and payloads, with `handler=extent.verify`.

**Cause.** The publisher has holders verify a seal's extents. On full links that takes so long that a later erasure deletes them first. The holder then found no copy, and took that for corruption. The overtaking was inferred from the code, and not traced.

**Fix.** A holder that finds no copy for a peer's request answers that it is unavailable, which the caller treats alike. Whether an extent is still needed is known only to the scans, so only they report a loss. This replaces the exception for a starting node.

**Cost.** A real loss has one log line less, and appears with the next scan or read.

**Test.** `test_peers_request_reports_no_corruption_of_data_that_cannot_be_found` in `tests/extents/test_domains.py`.
