# The cost of each further node

## Problem

On five cores, 96 idle nodes never became ready in release 0.3.0. At 50 uploads/s, the median upload took 47 ms with 12 nodes and 1,001 ms with 48. The targets are a start of 96, and a ratio of at most two.

## Changes

Nodes without workers in network namespaces, 1,000 values, a new TLS connection for each request, and only new devices. Each check-in then logs a job too, so the ledger has 100 records/s, twice as many as in 0.3.0. Each row is one run of 48 nodes on five cores, with no steal time unless stated. The load generator used about half a core of them, and its 150 open jobs cap the latency near 1.3 s.

| Source | Idle cores: etcd, other nodes | Loaded cores: etcd, other nodes | Median upload, ms |
|---|---|---|---|
| Before | 0.65, 0.77 | 0.84, 2.9 | 1,250 |
| No barrier in an idle follower; fewer probes | 0.22, 0.65 | 0.83, 2.9 | 1,273 and 1,365 |
| Also, no watch on nodes without a vote | 0.26, 0.69 | 0.99, 2.6 | 1,352 and 1,239 |
| Also, a token bucket, six concurrent operations and fewer heartbeats | 0.25, 0.51 | 1.15, 2.3 | 73 and 67 |

With the fourth row's source, 12 nodes had 24 ms, against 283 before. Ninety-six nodes were ready after 49 s, and used 1.4 cores idle. They carried only half of the load, and resumed 13 s after two voters had restarted.

- **An idle follower reads a member's own head,** and asks the members in turn, since one that is cut off looks idle. That needs no Raft entry. Only voters still commit two barriers a second; the other nodes together commit as many as three voters. A check-in still waits for a barrier that began after it.
- **A probe of the members** starts after twice the best recent latency instead of a fixed 150 ms, and its rounds are further apart in a large cluster. Before, busy cores made every request start one, with three barriers every 0.1 s.
- **The interval of 3 ms per node** bounds the cluster at about 300 operations/s, and stays. It is now the rate of a token bucket, so a node below its share does not wait 144 ms.
- **Two concurrent operations** make batches grow on a busy node, so six apply only while even the fastest recent operation took over 30 ms, as between sites. The table's runs had six throughout.
- **Heartbeats** go to all voters and to twelve other nodes in each round. With 96 nodes, a failed one is noticed up to 2 s later.
- **Garbage collection** lists the directory of a node without a vote every 3 s instead of 0.5 s, unless its payloads can expire.

## The start was still unstable

After voters had become a role, and with steal time, two starts of 96 nodes stalled: one was not ready after 150 s, and in the other the count of serving nodes stayed at 35. A request that times out loses its connection, and the retries' handshakes kept etcd too busy to answer within 3 s. A starting node did not know the cluster's size yet, and probed at the full rate.

| Change | One start, beside a test suite on the same cores |
|---|---|
| After 4 s without an answer, a node sends no request, and one barrier per round with a growing, random delay of up to 8 s. A starting node assumes a large cluster. Spare nodes search the roster less often | 74 nodes served after 3 minutes. Each used 45 ms of CPU time per second, mostly for probes that the barriers of `node wait` started |
| Also, probes follow a latency of up to 1.5 s instead of 0.3 s, with rounds up to 1 s apart. One fast answer halves that latency instead of discarding it | Ready after 79 s |

The price is that in a large cluster, a node without a vote can need about a second longer after an election, and up to 12 s longer after a long outage.

That run then failed its limit of 16 s between versions after the publisher's crash, with 17.3 s. A second, beside less of that suite, was ready after 58 s and passed, with 1.5 s.

**The ratio's target was still missed.** The last runs without steal time had 67 to 73 ms against 24, a ratio of three, with over four of the five cores busy. The final source had 39 to 44 ms with 12 nodes and no steal time, but 2.1 to 3.4 s with 48 at 9%: that load leaves no spare CPU time. At 17 to 26%, even 12 nodes had a median above 1 s. The longer polls and the rarer garbage collection therefore have no measured gain.

Later, on four cores that a test suite also saturated, 96 nodes were ready after 85 s and passed the same run, with 14.5 s between versions at most. They carried a tenth of the load. The medians there were 0.6 s with 12 nodes and 2.6 s with 48, which says nothing about the ratio.

## Wrong guesses

- **Barriers alone explain the latency.** Removing them freed half a core at idle and nothing under load.
- **The watch is most of the rest.** Batched reads saved 0.3 cores on the nodes, and cost etcd half of that. They also add a read to each request.

## Records from the voters' memory

Idle, a node without a vote used 10 ms of CPU time per second among 48 nodes, and 14 among 12, so that cost does not grow. Under load, 48 nodes kept 4.3 of the five cores busy, and the latency was queueing for them. A sampling profile of all 45 such nodes gave:

| Cost at 48 nodes and 50 uploads/s | Cores | Grows with |
|---|---|---|
| etcd | 1.0 | Nodes times records: each record was a range operation and a JSON object for each node |
| Applying records, a third of it the census at each version | 0.65 | Nodes times records |
| The nodes' other threads and the event loop | 0.4 | Both, in part |
| Serving devices and peers, nearly half of it handshakes | 0.3 | Requests |
| The nodes' reads of records, their jobs, timers and appends | 1.0 | Mostly nodes |
| The voters' own processes, and the load generator | 0.35, 0.55 | Requests |

A node without a watch now gets its records from the preferred voter's memory, in one call: `log/etcd/recent_records.py`. The request names etcd's cluster ID, so no node accepts a recovered cluster's records. After a failure or a late answer it reads from etcd for 2 s. By itself, with the profiler on, that took etcd from 1.04 to 0.61 cores, and the median upload from 130 to 51 ms. The 17 maintenance jobs now also wake at shared ticks, which saves about 1 ms of an idle node's 10 per second, within the runs' spread.

The same load on five cores, 15 s per run, the sources in alternation. Other work used the machine's remaining cores. Each cell has the median upload of each run, in ms, and its steal time if over 1%:

| Source | 12 nodes | 48 nodes | etcd's cores at 48 |
|---|---|---|---|
| Before, `c03f1da4` | 30, 33, 27 | 132, 1,446 (5%), 353 | 0.9 to 1.1 |
| Both changes | 19, 17, 19 | 34, 33, 57 (2%) | 0.6 |
| Also, a token bucket of 12 instead of 4. Not adopted | | 29, 917 (10%), 33 | 0.5 to 0.6 |

**The ratio is 1.8 by the medians of those runs, and 3 in the worst,** so the target is met only while nothing else takes the cores. One run of 96 nodes on `14ac1787` was ready after 39 s, and carried the whole load with a median of 425 ms. It published within 1.2 s of the publisher's crash, and replayed.

## What remains

Every node applies every record, which takes 14 ms per second here, so that total still grows with the product of nodes and records. The voters' own processes now answer the reads, at about 0.06 cores together. That was not measured on separate machines, or beside a saturated publisher.
