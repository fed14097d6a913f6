# Background transfers on full links

## The problem

Five sites had one node each, behind an uplink of 20 Mbit/s with a queue of 100 ms. A model had 50,000 values, two devices uploaded per second, and a version was due every 5 s. After one site's loss, the rebuild delayed versions by up to 47 s, and the vote's move beyond 120 s.

The uplinks' counters and the nodes' logs showed five causes, of which only the first two were expected:

1. **Repair ran twelve reads of 2 MB per node,** whatever the link carried. Uplinks dropped 6 to 13% of their packets.
2. **A join was restarted after 45 s,** and each of its stages after 30 s, even while data arrived.
3. **Steps collapsed by themselves.** Each sum call returns whole totals, 3.7 MB here. A call was hedged after 1 s and timed out after 5 s. Each hedge split its share among the other holders, so dozens of calls sent totals that none could finish. One step took 30 s before any rebuild had begun.
4. **Most sum calls were wasteful.** A holder returned 3.7 MB for one or two updates of 0.2 MB.
5. **etcd's leader repeats its first message to a learner,** of up to 1 MB, at every heartbeat until that is acknowledged. The time for those copies grows with the square of the message's time. Under overload, a learner applied nothing for over 30 s.

## The design

- **A window of bytes per path** (`transport/background_window.py`), driven by the handshake probes of [the devices' window](transfer-window.md). Transfers travel in pieces of 32 KB to 2 MB. It covers repair, all maintenance reads, seals, a starting node's snapshot and an export's reads from other nodes. Responses to exports and uploads to the archive use one more window on the node's own signal.
- **Three floors.** Repair keeps half the rate at which the node stores new payloads, which scales with the link. A snapshot keeps the rate that loads it in 30 s. Against traffic that never yields, a window [competes](bugs/other-flow-starves-rebuild.md).
- **Reads spread over the holders,** within the failure domain if possible.
- **Timeouts count only time without progress:** for writes, reads and sums by the kernel's byte counters (`transport/progress.py`), and for a join by its applied index and the bytes of its database.
- **A holder with a late sum call gets no second one,** and the publisher fetches a share that is smaller than its totals.
- **A stalled learner closes the leader's streams once,** which drops the queued copies.

## Measurements

All nodes and the load shared five cores of a busy VM, mostly beside one or two other runs. Links were `tc tbf` queues, and settings were the defaults but for the interval of 5 s. Times count from the loss, and a rebuild starts after about 33 s. Every run checked each offered version. Those of the new code in the first two rows also checked every receipt, and replayed the history. No answer was wrong. The control law changed three times during these runs.

| Case | Figure, s | Release 0.4.0 | Now |
|---|---|---|---|
| The five sites above, 1,200 updates | Longest gap between versions | 15.6, 34.0, 40.4 | 6.2, 7.1, 8.4, 7.7, 7.9, 6.0 |
| | Vote | 73, 116, 74 | 45, 42, 42, 43, 45, 39 |
| | Three copies | 144, 96, 143 | 111, 83, 85, 84, 81, 71 |
| Six nodes in four sites, 50 Mbit/s each way, 30 ms, 100,000 values | Gap | 11.3, 17.6, 24.9 | 7.1, **13.3**, 6.2, 7.9 |
| | Vote | 82, 95, 59 | 42, 45, 44, 41 |
| | Three copies | Over 130 | 95, 116, 101, 88 |
| Uncapped, a node restarts without its files | Three copies | 7.1, 7.3, 8.2, 8.1, 7.8 | 6.7, 7.4, 7.8, 8.3, 7.8 |
| An export of about 160 MB at 20 Mbit/s | Duration; gap | 87; 11.4 | 82; 6.5, and 84; 7.9 with workers |
| Six nodes read 84 MB from three voters at 100 Mbit/s; limit 13.4 | The last one | 43.6 | 24.1, 21.3 |

The second case was chosen as untuned, but its runs prompted two changes: the control law, and the bound on fetched shares. In its gap of 13.3 s, the new voter's record voided a slow step. Three more of its runs shared the cores with too much other work, so that the relay that delays packets fell behind while the links were mostly idle. They had gaps of 16.3 and 81.6 s, against 20.6 s for the release, and in the second no spare voted.

Each change's own gain, by switching it off, one run each:

| Without | Gap | Vote | Three copies | Upload p99 |
|---|---|---|---|---|
| Nothing | 7.9, 6.0 | 45, 39 | 81, 71 | 0.9, 1.1 |
| The window | 16.9 | 69 | 81 | 6.4 |
| Fetching small shares | 7.5 | 50 | 132 | 4.7 |
| Spreading reads | 8.7 | 46 | 110 | 1.1 |
| Progress in timeouts, and the limit on hedges | 8.0 | 50 | 94 | 2.2 |

The last row's changes matter little once small shares are fetched. The floors and the join's progress were not measured by themselves.

**Overload.** With 100 jobs per second on the 20 Mbit/s links, the vote returned after 55, 66, 66 and 99 s, the last beside three other clusters. Without dropping the learner's copies, it did not return in three runs of 100 to 150 s. The one run that was observed to its end had three copies after 154 s. With 150 jobs per second on 100 Mbit/s, which also saturated the cores, the gap was 8.4 s, the vote took 51 s and the copies 119 s.

**The start of 21 nodes** with a state of 2.9 GB took 115 to 179 s. By the code, all read every block from the seal's writer: 61 GB, or 122 s at 500 MB/s. They now use the three holders. That is arithmetic, and was not repeated on separate machines.

## What stands in the way

- **Under overload at 20 Mbit/s, the gap was 17 to 35 s.** [Lower floors](bugs/overload-delays-the-vote.md) brought the vote back in time, but not the gap.
- **Uploads to the archive are paced only by whole objects** of up to 32 MB, and etcd's own transfer of a database not at all. Each uses one connection on a full link. Neither was measured.
- **A large seal takes longer on overloaded links,** at repair's floor. This was not measured.

## What failed

- **A window of whole transfers** was not tried: one read of 2 MB is 0.8 s of this link.
- **The node's own signal** cannot see a full uplink at the source, so each path in use is probed.
- **Probing a path only during transfers** gave a gap of 10.3 s, probably because the first probes met a version's traffic and took its queue for the path's length. Each node now probes one idle path per second.
- **Decreasing by a fixed ratio every 50 ms** used 29 to 50% of a simulated long link beside periodic versions. Removing the measured queueing, at most once per piece, uses 61 to 79%.
- **Taking a lasting delay for a longer route** left a rebuild 0.7% of a link that one CUBIC connection shared, since its sawtooth exceeded the new base. An independent tester (a model) found that. With competition it gets 22%.
- **The devices' signal for exports** doubled their time, to 156 and 167 s, and over 200 s with workers. Its loss term outlasts each version's traffic by seconds. Exports now get the plain delay.
- **Reading three blocks of a snapshot at once** gained nothing in two noisy runs, and was removed.
