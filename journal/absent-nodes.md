# An absent node's copies are rebuilt

## Problem

A dead member stayed a holder until `node remove`. Of seven nodes, three were lost 60 s apart, and one of seven payload files then had no copy. Status showed only `node_down`.

## Decision

The publisher logs an `absence` record, and placement leaves that member out. Every node derives the same holders from the ledger, and the existing scan fetches what a node should now hold, at `storage.repair_bytes_per_second`. The node's next `start` record or heartbeat ends the absence. In the same test, every file kept a copy, and all 1,719 updates replayed.

| Question | Options | Chosen, and why |
|---|---|---|
| Who decides | Each node from its own heartbeats; or the publisher, in the ledger | The ledger. Only voters send heartbeats, and nodes that disagree could each leave a copy to the other |
| How | Remove the member; or mark it | Mark it. A removed node cannot return by itself, and a wrong mark costs only copies |
| When | One timeout of minutes; one of 30 s; or two | Two. Minutes lose the test above, and 30 s would copy a small history at every reboot. A node logs its clean shutdown, and then gets 15 minutes |
| With three members | Mark; or do nothing | Nothing, since no node could take the copies |

`node remove` uses the same record with the reason `leaving`. It used to fence the node first, so a file whose only copy in one domain was on that node spent its rebuild in a single domain.

## Surplus copies

Without deletion, every outage adds a copy of the absent node's share, on other nodes each time that the members change. A present node always remains a holder of what was written to it, so a surplus copy never counted toward a write. It is deleted once every holder has read back the file's retained extents.

Checking the holders' copies is not enough. Under two placements with different holders, each group could confirm the other's copies and then delete its own. So a node confirms only as a holder by its own placement, and deletes only if its placement has not changed since it asked. `test_surplus_stays_until_every_holder_confirms` has a case for each rule.

A file that was written during an outage can keep four or five copies: its recorded holders, and the voters or another domain. That is bounded per file.

## Counting copies

| Option | Verdict |
|---|---|
| Sum each node's `missing_count` | It is a lower bound in extents, is 0 before the timeout, and cannot tell two copies from none |
| Derive the counts from the placement | It would show a rebuild as finished when it starts |
| **The publisher asks the holders which ranges of each seal's spans they have** | Chosen. It reads no payload, and runs only while a node is down or repairing |

## A wrong guess

The timeouts first counted intervals of 0.5 s, so that a paused publisher would not blame the others. On saturated cores, 30 s became 54 s. They now add the elapsed time, up to 2 s per interval.

## Limits

- A rebuild stops only at the disk's reserve, at which uploads stop too.
- A node that answers heartbeats but cannot write is not absent. Status reports its missing copies.
- The time of a rebuild was measured only for histories of a few megabytes. The manual's figure is the rate limit's.
