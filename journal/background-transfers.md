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
- **Three floors.** Repair keeps half the rate at which the node stores new payloads, which scales with the link. A snapshot keeps the rate that loads it in 30 s. Against traffic that never yields, a window competes as one TCP connection.
- **Reads spread over the holders,** within the failure domain if possible.
- **Timeouts count only time without progress:** for writes, reads and sums by the kernel's byte counters (`transport/progress.py`), and for a join by its applied index and the bytes of its database.
- **A holder with a late sum call gets no second one,** and the publisher fetches a share that is smaller than its totals.
- **A stalled learner closes the leader's streams once,** which drops the queued copies.

## What failed

- **A window of whole transfers** was not tried: one read of 2 MB is 0.8 s of this link.
- **The node's own signal** cannot see a full uplink at the source, so each path in use is probed.
- **Probing a path only during transfers** gave a gap of 10.3 s, probably because the first probes met a version's traffic and took its queue for the path's length. Each node now probes one idle path per second.
- **Decreasing by a fixed ratio every 50 ms** used 29 to 50% of a simulated long link beside periodic versions. Removing the measured queueing, at most once per piece, uses 61 to 79%.
- **Taking a lasting delay for a longer route** left a rebuild 0.7% of a link that one CUBIC connection shared, since its sawtooth exceeded the new base. An independent tester (a model) found that. With competition it gets 22%.
- **Reading three blocks of a snapshot at once** gained nothing in two noisy runs, and was removed.
