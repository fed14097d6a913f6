# Latency at Woodmere's peak

## Problem

400 cycles/s for 30 minutes on three 4-core machines, one down, had an acknowledgement p50 of 94 ms and a p99 of 21 s, against a target of 100 ms. Two overload episodes of several minutes were unexplained. The suspects were garbage collection, sealing, repair toward the dead node, the publisher's step, and retry storms.

## Method

Four such clusters ran side by side. A wrapper in each node logged, every 5 s: the event loop's CPU time and lag, the machine's steal time, and the duration of each phase of an upload.

The same code had a p99 of 130 ms on one set of VMs and 460 ms on another, and each set drifted from minute to minute. Alternating whole runs could not resolve a 10% effect. So the wrapper switched each candidate on or off at random every 3 s, on all nodes at once. A robust regression of the logarithm of each slice's percentile, with an intercept per cluster, then gives each candidate's own effect.

## The overload episodes

Those that I reproduced come from the VMs' hosts. One of the four clusters had such episodes with both the old and the new code. During them its event loops were 57 to 65% busy, as at any other time. One of its VMs was losing CPU time to its host, and the tunnel that carries its traffic runs on those CPUs. That VM counted 48,439 TCP retransmission timeouts; the seven other servers had 15 to 1,645. A write to the peer then stalled for up to 2 s, and bodies took seconds to arrive.

| Steal time of a node, in cores | Intervals of 5 s | Receiving a body, p50 | Commit, p50 | Commit, p95 |
|---|---|---|---|---|
| Under 0.05 | 635 | 11 ms | 63 ms | 113 ms |
| 0.05 to 0.2 | 205 | 13 ms | 83 ms | 158 ms |
| 0.2 to 0.4 | 65 | 20 ms | 105 ms | 211 ms |
| Over 0.4 | 40 | 54 ms | 268 ms | 463 ms |

The first run recorded no steal time, so its two episodes are attributed by resemblance only.

None of the suspects caused an episode. Garbage collection paused the loop for 10 to 40 ms about twice a minute. Deleting pruned files had no effect on the uploads that overlapped it. The only retries were first attempts at the dead node.

## Outside the episodes

On the best VMs, the median of about 50 ms is: the body 6, the wait for a batch 9, hashing 2, the two copies 11, the append 8, and the rest between the client and the handler. `python -m benchmarks relay` makes the same transfers and does nothing else. Its p50 was 9 to 18 ms and its p99 18 to 41 ms, so the network explains only a part.

The rest is the event loop. A cycle costs it 3 ms at this rate, against 0.7 ms on a saturated embedded node: batches hold four uploads, each cycle has its own connection, and a body arrives in several pieces. Half of that time is in the interpreter, and no function of ours stands out. On the publisher, the policy's step overlaps 5 to 7% of the uploads, but up to 27% of the slowest 3%.

| Candidate | Acknowledgement p50 | p99 | Check-in p50 | Kept |
|---|---|---|---|---|
| [Sums in a child process](ingest-performance.md#sums-in-a-child-process) | −7% | **−13%** | −4% | Yes |
| 0.2 s between connections to a holder that refuses them | **−7%** | −6% | −6% | Yes |
| Six segments at once, instead of three | +4% | −1% | +10% | Yes, for the burst |
| A barrier waits for the next append and shares it (`experiments/shared_barrier.patch`) | −2% | +1% | +25% | No |
| CUBIC instead of BBR between nodes; a second series | −8%; +2% | −12%; +5% | −6%; +1% | No |
| 7 ms between segments instead of 15; 25 ms | 0%; +5% | +2%; +2% | +3%; −1% | No |
| 30 ms between barriers; a second series | −5%; +4% | −1%; +5% | +4%; +18% | No |
| SHA-256 in the event loop | +3% | +4% | +9% | No |
| Encryption in the event loop; a second series | −3%; +1% | −6%; −1% | 0%; +1% | No |
| A GIL switch interval of 0.3 ms | +7% | +5% | +6% | No |
| The publisher sums everything itself | −3% | −4% | −3% | No |
| No policy state written (4.6 MB per version), as an upper bound | −4% | −7% | −3% | Not an option |

The two series had 216 and 312 slices. Standard errors are about 3% for the medians and 5% for p99, so with this many candidates some effects of two standard errors are chance; CUBIC probably was.

Two later candidates ran as whole runs of 36 s, three each on four clusters. Steal time moved p99 between 0.14 and 1.5 s, so only a large effect could have shown, and none did.

| Median of the three p99 values, in ms | Cluster 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| Unchanged | 479 | 174 | 280 | 1161 |
| No garbage collection, no `malloc_trim` | 493 | 181 | 236 | 1445 |
| `SO_RCVLOWAT`, so that a body or a replica wakes the loop once (`experiments/receive_low_water.patch`) | 706 | 206 | 325 | 706 |

## What I got wrong

- **"Half of etcd's load is barriers, so sharing them will help."** It helped no upload, and a check-in waited for the next append.
- **"The 15 ms between batches may hurt."** It makes no measurable difference.
- **"The episodes are a feedback loop in our code."** The nodes were never busier during one, and recovered as soon as the steal time fell.

## What would meet the target

No setting does on these VMs. The event loop would have to do less per cycle: a separate process for incoming replicas, or a compiled request path. Six nodes halved the p99, to 239 ms. Over loopback on an idle machine, the old code had a p99 of 46 to 49 ms and the new code 41 to 47 ms.

Three further runs of 30 minutes had a p99 of about 0.5 s instead of 21 s, and a median no better than before. I attribute the difference to the hosts, not to the changes. Steal time does not explain everything: each run had a p99 of 1.5 to 2.3 s in its first minute, with little of it. On three of the eleven nodes, the child's first call also timed out then.

## With backpressure

Two clusters on `e803e0e` ran for 11 minutes while 42 other machines ran the 24-node benchmark. Both were below 400 cycles/s from the first minute, and their open-loop load piled up until a request had no final response. One then acknowledged under 50 uploads/s, with 80% idle CPU and steps of 4.4 s for ten updates. I recorded no network counters there, so packet loss is an inference, and I cannot exclude that backpressure contributed once they were behind. An earlier cluster without backpressure had failed in the same way.

Four clusters then ran both commits for 230 s each, in alternating order and with no other load. All eight runs carried 400 cycles/s. Backpressure was active for 0 s in the first 228 s of each of its four.

| Acknowledgement p99, s | Cluster 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| `b9bd60d` | 0.39 | 0.43 | 0.57 | 0.44 |
| `92b29dc` | 0.31 | 1.22 | 3.30 | 0.69 |
| Most TCP retransmissions of one server, in thousands: old; new | 9; 7 | 8; 35 | 14; 51 | 9; 19 |

The new commit was worse in three pairs of four, each time with more retransmissions. Four pairs do not show whether that is chance.

The failed runs also found a defect. A complete upload in the spool waited for a memory slot, while one duplicate committed and discarded its entry and another began it again. The first then validated a part of the payload, which gave an internal error, and for other lengths would give a false `digest_mismatch`. The length is now checked after the wait.

[Performance](../docs/reference/performance.md#throughput-and-latency) has the current figures.
