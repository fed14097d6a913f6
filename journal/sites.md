# Uploads between distant sites

## Problem

With three sites 80 ms apart, the median upload took 336 ms in release 0.3.0, against a target of 250. On separate machines it took 425 to 566 ms outside one site.

## Where the time went

Three nodes in namespaces, a relay that delays their packets, BBR, 20 uploads/s of 200 KB. Medians in ms, of single runs.

| Source | Steal time | Payload, at a follower | Its record | Whole upload, all nodes |
|---|---|---|---|---|
| With [the changes for large clusters](large-clusters.md) | 6%, 15% | 150 | 291 to 331 | 329, 380 |
| Also, a node stays on its own member | 3% | 125 to 128 | 170 to 173 | 303 |

With a delegate, two such runs had 29 and 38% steal time, and medians of 1.9 and 1.8 s, since the relay was starved. A run with 4 KB updates at 38% showed the mechanism: at one follower, the payload and its record took 178 ms together, where a payload took 90 ms and an ordinary append 179.

**Nodes changed members at random.** Every request at a follower exceeded the 150 ms that start a probe. The probe prefers the first member that commits, and the distant leader ties with the local follower, at two round trips each. Each change reopened the watch, and records then came by range reads from another site. Now the probe's delay follows the best recent latency, and the current member gets a head start of a third.

**Three round trips remained:** one for the payload, and two for a follower's append. That is 240 ms for two thirds of the nodes before any work, so no tuning could reach the target.

| Option | Round trips | Verdict |
|---|---|---|
| Append while the payload is in flight | 2 | The ledger could name a payload that is not durable, and a retry would be acknowledged from it |
| Treat an entry as committed once the follower has stored it | 2 | True for three voters, but it is consensus code of our own |
| **Send the record to a holder in the leader's site, which appends it after its own fsync** | 2 | Built: `server/replica/delegation.py` |

The writer sends the record only after its own fsync, and only to a holder in another domain, so the two copies exist before the append. If the call fails or takes 1 s, the segment commits in the ordinary way; a second copy of its record adds no update. It is used only where the least round trip ever measured to the leader is 10 ms or more, so a busy local network never turns it on. Delegated segments have their own batches, and no longer carry the check-ins' barriers.

Three later pairs ran the sources with and without these changes side by side, at 42 to 50% steal time. All six had medians of 4 to 6 s, so they show nothing.

## Split votes

In one run of `sites.distant`, the leader's loss stopped acknowledgements for 3.8 s. The two other members' WALs showed that each had voted for itself in three terms in a row. A split needs their timeouts to end within one one-way delay and an fsync of each other, which is about a quarter of the range of 400 ms. Each round then draws from the same range again.

| Option | Verdict |
|---|---|
| A different election timeout for each member | A member refuses votes until its own timeout, so the slowest would set the pace |
| A longer timeout | Fewer splits, but every failover is longer |
| Force one member's campaign with a Raft message of our own | It needs polling, and cannot tell a split from a vote in flight |
| **The candidate with the lower ID pauses for 0.35 s when it refuses the other's request** | Built: `log/etcd/split_votes.py`. Only etcd's log shows that moment, so the node now reads its info lines |

Plain members behind proxies with an 80 ms round trip. The leader was paused 300 times for each source, side by side on one shared core. The time is that until a member named a new leader:

| Source | Median, s | Over 1.2 s | Over 1.7 s | Over 2.7 s | Longest, s |
|---|---|---|---|---|---|
| Before | 0.75 | 61 | 19 | 3 | 3.4 |
| With the pause | 0.74 | 40 | 4 | 0 | 2.3 |

Acknowledgements resume about 0.7 s after that. The first split remains, so the limit of 3 s is still a matter of probability: one of the 300 would have reached it, against four before.

## Not solved

- **The target is met narrowly, and only on idle cores.** On four, three runs of `4b92fa0f` had medians of 242, 241 and 223 ms, without any change to this path. On three cores that a test suite also used, at 1 to 4% steal time, the final source had medians of 279, 250 and 286 ms. The source before these changes had 393 between them. A delegated commit took 250 ms there, of which the leader's own append took 102.
- BBR paces a payload over about half a round trip. etcd's connections are paced too.
- Without declared domains, only the leader's own node can be a delegate, so with over three nodes most uploads still take three round trips.
- While two voters share a site after a loss, each receipt also waits for the third.
