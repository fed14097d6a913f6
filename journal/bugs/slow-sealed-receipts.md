# Sealed receipts came at 50 to 110 per second between sites

Found by the fault harness with three sites, as timeouts against guarantee 12. A researcher (a model) found the causes and prototyped two of the fixes.

## Symptom

With three sites 80 ms apart, a node without a vote answered 52 queries of sealed receipts per second, against 1,100 of unsealed ones. In a long history, late and absent updates were slow on every node. Late retries of uploads take the same path.

## Causes and fixes

| Cause | Fix |
|---|---|
| Every bucket came from the seal's writer, although the node's own site had a copy | Every read prefers the node's failure domain, and then the measured latency |
| Eight reads at a time allow 100 per second over 80 ms, and they queued behind exports | Small reads of ledger files have 64 slots per peer of their own |
| One late update widens a seal's range of base versions, and a lookup read a bucket of every covering seal | Filters, the number of the device's last update, and its next receipt as a proof of absence |
| A lookup that had waited 0.75 s was passed by every later one, until its timeout | Delayed waiters get every fourth slot |

[The design](../sealed-receipts.md) has the options, the failed attempts, the measurements and the cost.

## Still open

A seal from before format 5 stores no filters. After each start, a node reads each of its buckets once more before lookups skip it. With millions of such receipts, late and absent ones are slow for the first seconds of a burst.

## Tests

`tests/extents/test_nearest_holder.py`, `test_receipt_search.py` and `test_receipt_lookup_cost.py`, and `test_delayed_waiters_get_a_share_while_recent_ones_keep_arriving` in `tests/runtime/test_slots.py`. `test_concurrent_first_lookups_share_their_reads[4]` is the expected failure.
