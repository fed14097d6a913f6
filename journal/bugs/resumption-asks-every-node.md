# A resumed upload asked every node for its earlier bytes

**Found by** the study of [large clusters](../large-clusters.md). An offset query or a range on another node cost 47 calls on 48 nodes.

**Cause.** No node knew which one held a partial upload.

**Fix.** Above 12 nodes, a hash gives each partial upload two index nodes (`server/ingest/partial_index.py`). A holder reports a new file to both at once, and all its files every 20 s. Entries expire after 70 s. A resumption asks both, and then only the holders: three calls on any number of nodes.

The index must not lose bytes that a broadcast would find. So a node still asks every node in these cases:

- An index node does not answer.
- It or the asking node has started, been paused or cut off, or seen the members change, in the last 30 s.
- The ledger's format is below 5, since nodes of 0.4.0 send no reports.
- A range's earlier bytes were not found, since it may have overtaken their report.

An index with deletions would need no periodic reports, but stays incomplete for six hours after a restart. That was not built.

**Cost.** Each upload that reaches the spool costs up to two more calls, even if it is never resumed. They are batched, with one call in flight per index node. An offset query that overtakes both reports gets a lower offset, and the device sends those bytes again.

**Tests.** `tests/server/test_partial_index.py`. On 13 real nodes, 200 uploads that each moved between three nodes all kept their bytes.
