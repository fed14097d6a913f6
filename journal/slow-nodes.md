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

The slow node decides, since it still runs, on an event loop in a thread of its own. It fails `/ready`, and asks its fastest peer to take etcd's leadership and publication. A node that is too slow for that loses its roles by the ordinary timeouts.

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

## The scenario's first pass

`slow_nodes` requires stable roles and the usual p99 from the tenth second on. It had never passed, which was put down to contended cores. Traces showed three defects. Each row is one run with seed 1; all but the first had four cores instead of the scenario's six.

| Source | Steal time | Roles moved after, s | Others' p99 against the usual, ms | Result |
|---|---|---|---|---|
| The slow node moves its roles itself | 20% | Fsyncs: 12 | 1,835 against 123 | **Failed** in the first fault |
| The same | 2% | Fsyncs: 5. CPU: 14 | CPU: 1,212 against 116 | **Failed** in the second |
| Its own loop decides, and a peer acts | 2% | 3 to 5, in four faults | 653 against 299, 1,017 against 190, 1,048 against 295; one within the limit | **Failed** 36 |
| Also, no resumed upload waits for it | 1% | 3 to 5 | Within the limit in all four | Passed |

- **The monitor ran on the main event loop.** With a tenth of the CPU time under load, a comparison took 2.5 to 5 s instead of 0.5, and the transfer's three calls another 3.5 s. The longer timeout above had only hidden that.
- **The transfer first read the slow member's status,** which can wait for two of its fsyncs, and once exceeded its timeout of 1 s. That is the probable cause of the first row. The peer now reads its own member's.
- **A resumed upload asks every node for its earlier bytes.** One query at a time still waited 1 s for a failing node, and all waited for a slow one that answered in time. That was about 1% of the uploads. A slow node now refuses those queries, and a failing one is probed in the background. The price is that a device whose bytes are on that node sends them again. After 2 s without a failed probe, the next query still waits.

The first guess was that etcd aborts a transfer under slow fsyncs. Ten transfers without a node around them took 0.4 to 0.8 s.

## Limits

- Two slow nodes of three are not detected, and neither is a slow network link.
- A node with a slow disk could still serve through its peers, but leaves `/ready` too.
- At 100 operations/s or fewer, the node's etcd member failed its health checks after about 30 s, and had to rejoin.
- Under a CPU quota of a tenth, the median sample was only 74 ms. A milder quota can stay below the threshold.
