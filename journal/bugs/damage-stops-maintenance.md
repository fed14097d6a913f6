# One damaged extent stopped archiving or deletion

Found by an independent tester (a model), following a limit in the documents.

| Damage | Cause | Fix |
|---|---|---|
| A payload with no intact copy stopped archiving, and so pruning | The archiver failed at it in every pass | The rest is archived. The first version of this [lost data](archiver-deletes-last-copy.md) |
| A lost page of pruned seals stopped all deletion | Garbage collection read every page after each start | Below the retained snapshots, such a page leads only to `ledger` files. Those are kept, and the others deleted |

In both original cases, the later payloads now leave the node. After a lost page, unreferenced `ledger` files are never deleted.

Tests: `test_lost_payload_is_archived_with_its_damaged_bytes` in `tests/extents/test_archive.py`, and `test_lost_page_of_pruned_seals_does_not_stop_deletion` in `tests/extents/test_seal_pages.py`.
