# A window of transfers on full links

## The problem

At five times the capacity of three links of 100 Mbit/s, release 0.4.0 acknowledged 0 to 15% of that capacity in jobs, and about 20% by reconnection. Versions were up to 34 s apart, for an interval of 4. One half-speed link among five halved the cluster's rate. TCP shares a link per connection. Two thirds of an upload's bytes, and all of etcd, use a few connections among thousands.

An earlier study tried pacing the copies, small send buffers, `IP_TOS` and a lazy third copy, and none gained any rate. Its prototype of a window reached about 100% in jobs, but 47% without `Expect` and 66% at 250 kbit/s, did nothing without workers, and slowed a burst by 15%.

## The design

The [manual](../docs/internals/architecture.md#full-links) has the rules. The reasons are these.

- **No limit without congestion.** The prototype started at 32 slots and had to grow, which probably slowed its burst. On loopback, no poll of a burst (160) or of a saturated closed loop (290) had a limit.
- **The queue is measured by TCP handshakes.** Only kernels take part, a peer of any release answers, and it works without copies, as in an overload of downloads or a rebuild. The smoothed round trip of the copies' connections includes delayed acknowledgements, which a busy receiver causes. The least of the last 150 ms, and of both peers, leaves out jitter and one bad peer.
- **A floor of 0.5 s of completed transfers.** It scales with the link and the workers. Any signal is then harmless while transfers take less, so the signal may be crude.
- **Slots expire,** so slow devices do not occupy the window. A body that has arrived occupies it again until its receipt, so late copies stop new transfers.
- **Jobs follow completions** through `wait`, which also moves them from a slow node to the others.

## Method

Nodes with TLS and one worker ran in network namespaces with `tbf`, a queue of 50 ms and CUBIC, on 5 to 11 cores of a shared VM. A job downloads 200 KB and uploads 100 KB, so three links allow 90 jobs or 120 uploads per second. Every download and final receipt was checked, and no answer was wrong. The host took up to 4 of those cores, which also delays the emulated network, so **single runs differ by 20% and more.** [Capped links](capped-links.md) has alternating runs with release 0.4.0.

Two generators were used. A has one process, and measures the capacity with 8 devices per node. B is `python -m benchmarks links`, with 32.

| Five times the capacity, generator A | Per second | Of the run's capacity | Longest gap, s |
|---|---|---|---|
| Jobs | 78.7, 73.0, 69.3, 79.9 | 115, 100, 106, 109% | 7.5, 7.0, 5.0, 5.7 |
| Jobs, no workers | 66.6 | 120% | 6.1 |
| Reconnection | 96.5, 82.2, 86.2, 83.1 | 106, 94, 101, 86% | 6.3, 5.2, 5.2, 6.1 |
| Without `Expect` | 69.5, 61.9 | **73, 68%** | 5.9, 5.8 |
| At 250 kbit/s | 49.4, 14.8 (on a busy host), 37.6 | **55, 18, 41%** | 5.9, 8.4, 5.2 |
| Five nodes, one slow link, closed loop | 97.8, 100.5, 102.6, 88.7 | **73, 75, 77, 66%** of 134 | 8.9, 7.7, 7.4, **10.7** |

Each row's last run follows the later finds below, except without workers. With B, clients without `Expect` gave 95 and 93 (87 and 96% of the run's closed loop), and 250 kbit/s gave 85 and 80 (80 and 72%). An embedded node gave 61 jobs and 110 uploads per second, of 60 and 120. With A, the trace at 250 kbit/s shows 870 bodies that stall on an idle link, and then arrive together when the arrivals end. So probably A's one process is saturated. A fleet behind a shared bottleneck that suddenly clears would do the same.

## Each part's own gain

One run each, per second.

| Part | Case | Without | With |
|---|---|---|---|
| Small receive buffers, and no draining after a 503 | B, without `Expect` | 6.5, gap 25 s | 95, gap 6.3 s |
| `wait` at check-in | A, jobs | 48, and 8,500 devices in retries | 69 to 79, and under 600 |
| Late copies and loss as a signal | B, a queue of 5 ms | 67, gap 12.3 s | 70, gap 5.5 s, with 2 cores stolen |
| The plateau | B, jobs on an embedded node | 8.3 | 59.5; 62.6 with three workers |
| Slower changes while slots expire | B, 250 kbit/s | 81 | 85 |
| A slot until the receipt | B, 250 kbit/s | 48, with 2.3 cores stolen, so uncertain | 85 |
| `TCP_NOTSENT_LOWAT` for downloads | A, jobs | No result: the closed loop gave 24 on a busy host, and the generator stopped | |

## What failed

| Attempt | Result |
|---|---|
| A floor of 4 slots or 0.15 s, and a decrease of 15% per poll | Eight devices per node already fill a queue of 20 ms. The closed loop fell from about 62 to 41. The good range is wide, about 15 to 50 slots per node |
| Growth of 25% per poll with slow devices | They load the link 3 s after their start. The limit reached 246, and copies were 5 s late |
| Growth three times slower, the decrease unchanged | Each step's burst cut the limit, and it never recovered: 59% |
| A slow decrease in every case | In a model, a sudden overload left 930 transfers for a capacity of 40/s. It is now slow only while starts and ends are balanced |
| A floor from the rate of starts | An overshoot raises it, and so do small ranges among large bodies. It uses completions, weighted by size |
| Leases that always expire | Eight per second overload a link that carries four. They last ten times longer at the least limit |
| A loss of 4% as congestion | With a queue of 5 ms, 68% instead of 90%, but gaps of 6 s instead of 11. It is 8% |
| Retries scheduled in sequence | All reached the maximum together, and the queue ran empty before any returned. They are random |
| The loss of devices' connections as an embedded node's signal | A drop in the host's own queue is no retransmission, so 36% of drops showed as 0. Segments behind a gap reached the threshold at 3% of random loss |
| Subtracting any congestion that lasts 8 s at the least limit | A slow link has that too, and collapsed in the model. The link's rate must have halved as well |
| A new base delay after 20 s of excess | A long overload would lose its signal. It is 5 minutes |
| `TCP_WINDOW_CLAMP` instead of `SO_RCVBUF` | Not run. A small clamp on the listener fixes the window scale just as well, and a new estimate of a segment's overhead probably resets it |

Later finds: [other programs' traffic](bugs/foreign-traffic-throttles-slow-devices.md) and [corked downloads](bugs/paced-downloads-stall.md).

## What stands in the way

- **Slow devices still make the limit oscillate.** At 250 kbit/s the links are 72 to 81% used. They load the link 3 s after the limit admits them, and each step's burst stops the starts for a moment. A window over all transfers in progress, sized by their duration on an idle link, would need no such prediction, and was not tried.
- **One slow link gives 66 to 77% of the summed limit, not 80%.** The outbound links are 85 to 89% used, and about 5 MB/s of that are totals, etcd, acknowledgements and handshakes. Without the commit limit and hedged sums it was 82%, but a step took 10 s. A job threshold of 1 s gave 96 per second, a commit lease of 0.4 to 0.5 s 101 and 104, and a floor of 0.3 s 101. The slow node also receives a full share of copies. When it publishes, one run had a gap of 13 s.
- **Between sites 80 ms apart,** a closed loop of uploads gave 55 per second, against 66 for release 0.4.0, whose overload gave 0 against 48. Dividing the signal by 2 to 3 and a floor of 1.5 s gave 55 to 60 and a gap of 11 s, so the copies' TCP is probably the limit.
- **On very slow links the least limit is too large.** With five uplinks of 20 Mbit/s and uploads of 200 KB, a step's totals took 8 to 12 s, and the gap was 17 to 21 s for an interval of 5.
- **Downloads that fit the kernel's buffer,** below about 50 KB, return their slot at once, so the window hardly limits them.

## Cost

| Uncapped loopback, alternately, on a host of varying speed | Release 0.4.0 | With the window |
|---|---|---|
| Cycles per second | 1,539, 684, 1,249 | 1,607, 756, 1,381 |
| CPU-ms per cycle | 2.97, 4.23, 3.41 | 2.89, 4.21, 3.44 |
| A burst of 4,000 with the leader killed: p99, s | 4.1, 4.2, 4.8 | 3.9, 4.2, 4.6 |
| The same, with an earlier version of the window | 2.9, 4.1, 4.7 | 4.4, 4.0, 4.2 |

At 300 Mbit/s with two workers, a closed loop gave 235 jobs per second against 240, and an upload's p99 was 1.8 s against 4.2. A paused publisher and 5% of random loss made no transfer wait. Under load a node opens and resets 40 connections per second.

The clients of all releases, the C library and the firmware completed their tests against a patched node that refused 30% of the transfers, delayed others by 2.5 s and always had small receive buffers.
