# A slow node gives up its roles

## Problem

With 300 ms fsyncs on etcd's leader, the median upload on the two healthy nodes went from 19 to 1,527 ms, and with a tenth of the CPU time to 305 ms. The leader still sent its heartbeats, so nothing moved, and status named no problem. A slow follower cost only 7 ms.

## What to measure

Only the last option was built. The others were rejected by argument.

| Signal | Why not |
|---|---|
| The latency of barriers, by member | Behind a slow leader, all members are equally slow |
| The round trip of heartbeats | It takes a distant site for a slow node, and misses a slow disk |
| etcd's fsync histogram | It misses a CPU quota, covers only voters, and means parsing the metrics page |
| The event loop's lag | It follows the requests and the publisher's role, so a move would take the cause along |
| **A thread that sleeps, fsyncs one block and calls the local etcd** | It costs about one fsync a second |

A node whose median of five samples exceeds 50 ms asks its peers for theirs. It is slow if at least two, and over half of them, are four times faster in three comparisons in a row. Half those margins, eight times in a row, end that. A healthy node sends no call. Peers answer with the greater of their median and their latest sample, so a delay that begins everywhere at once marks no node.

The slow node acts itself, since it still runs: it transfers etcd's leadership, logs a claim for its fastest peer, and fails `/ready`. A node that is too slow for that loses its roles by the ordinary timeouts.

**A delay that follows a role** would move it forever, and each move cancels a step. So from its second episode on, a recovered node keeps reporting its old delay for 15 s, then 45 s, up to ten minutes. No peer then finds two faster nodes. `tests/server/test_slowness.py` simulates an hour of that.

## Results

Three nodes on three cores at 5% steal time, 10 uploads/s of 200 KB on the two healthy nodes, one run with the first constants. Each figure covers the whole 40 s, including the seconds before the move.

| Fault of the leader | Median upload in 0.3.0, ms | Now | p99 now |
|---|---|---|---|
| None | 19 | 16 to 56 | 45 to 144 |
| 300 ms fsyncs | 1,527 | 44 | 1,231 |
| A tenth of the CPU time | 305 | 36 | 330 |

A second run, on contended cores, had 110 and 56 ms, against 82 and 54 before the faults. Both roles moved, but it failed its script's limit of 100 ms. A third, with the final source at 9% steal time, passed with 23 and 36 ms, against 22 and 25.

On three separate machines at 200 sessions/s, five caps of a real block device, from 20 to 1,500 operations/s, each moved both roles. From the tenth second on, the others' p99 was 0.7 to 1.6 times its earlier value.

[The runs of `slow_nodes`](fault-runs-0.4.0.md#slow-nodes-sites-and-voters) check the p99 from the tenth second on.

## What failed

- **The publisher first only reported that it could not publish.** A standby claims the role while one version is late, and restarts its timer with each version. The move came 6 s after the detection, and 13 s after the fault began.
- **Detection took 7 s** with samples every 0.5 to 1.5 s and four comparisons. Both are shorter now.
- **One CPU quota took 20 s to detect.** Probably the slow node's own calls exceeded their timeout of 1.5 s, which restarted the count. With 5 s, the same fault took 3 s in one run. The cause is not confirmed.
- **The watch stayed on the slow member** after requests had left it. It now follows the preferred member.

## Limits

- Two slow nodes of three are not detected, and neither is a slow network link.
- A node with a slow disk could still serve through its peers, but leaves `/ready` too.
- At 100 operations/s or fewer, the node's etcd member failed its health checks after about 30 s, and had to rejoin.
- Under a CPU quota of a tenth, the median sample was only 74 ms. A milder quota can stay below the threshold.
