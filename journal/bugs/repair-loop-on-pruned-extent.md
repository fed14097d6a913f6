# A request for a pruned extent started an endless repair

It appeared during the work on the other storage bugs; no record says who saw it first.

A node that lacks a requested extent queues its repair, and asks its peers. For a pruned extent in a file that is still needed, each peer then did the same. No scan lists such an extent, so the backoff for known failures never applied.

A queued repair is now skipped for a minute after one that found no good copy. Scans still retry retained extents.

Test: `test_read_of_a_pruned_extent_starts_no_endless_repair` in `tests/extents/test_repair.py`.
