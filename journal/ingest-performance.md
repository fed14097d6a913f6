# Making ingest fast

## Problem

The [baseline](baseline.md) spent over 4 CPU-ms per cycle on three nodes, against a budget of 1.5. A burst of 15,000 uploads took 26 s and 1.7 GiB. The arithmetic that cannot be avoided is about 0.2 ms (SHA-256 128 µs, one sum 64 µs), plus 0.23 ms of encryption for two replicas.

## Total against the baseline

Alternating runs of the full benchmark, with every final receipt and `verify`. The baseline's policy is FedBuff, with one weighted sum; commit dd3ab88 runs the default policy, with six.

| | Baseline | dd3ab88 | Medians |
|---|---|---|---|
| Embedded, cycles/s | 989, 987, 976 | 1584, 943, 1442 | 1.46× |
| Embedded, CPU-ms | 1.42, 1.41, 1.43 | 0.90, 1.36, 0.97 | |
| Flower, right after dd3ab88 | | 671, 600, 736 | |
| Three nodes, cycles/s | 1174, 814, 1055 | 1832, 1698, 1774 | 1.68× |
| Three nodes, CPU-ms | 3.99, 4.93, 4.57 | 2.73, 2.88, 2.79 | |
| Failover burst, p99 in seconds | 26 (one run before the baseline, busy machine, tmpfs) | 11.0, 13.4, 9.5 | |

The host withheld CPU time during the second embedded pair and the first two three-node rounds. The burst is CPU-bound on the two surviving event loops.

## Each change by itself

One otherwise idle 32-core VM. All variants ran as live servers, and took turns under load for 2 s after a warm-up, three rounds. Receipts and downloads were checked; these short runs were not replayed. Each row includes those above it, and a few unrelated commits. Runs differ by about 15%, so only the bold steps are outside the previous row's range.

| Commit | Change | Embedded, 2 cores: cycles/s | CPU-ms (median) |
|---|---|---|---|
| 948ca84 | Before, with the default policy | 745, 806, 787 | 1.73 |
| 0578c19 | glibc keeps freed buffers | 873, 1018, 749 | 1.62 |
| b451d86 | [Own HTTP server](http-server.md) | 781, 968, 907 | 1.32 |
| 30dc387 | Validation in a thread (**a loss**) | 840, 824, 803 | 1.57 |
| 94a7687 | Sums over runs of payloads | 801, 885, 895 | 1.47 |
| 4c7f032 | **Only SHA-256 in the thread** | 997, 928, 971 | 1.33 |
| 1d2f636 | Bounded requests per iteration (for overload) | 815, 1012, 912 | 1.42 |
| c2bf9fd | Norm in float32 | 941, 931, 1071 | 1.22 |
| 979d689 | **Signature cache, one `sendmsg`, direct receipt** | 1122, 1237, 1237 | 1.09 |
| c60fc8d | Cached heads, keys and model | 1257, 1105, 1324 | 1.08 |
| 1407b52 | Fewer concurrent batches | 1168, 1207, 1319 | 1.12 |
| 99f17ca | Responses leave together | 1027, 1107, 1498 | 1.26 |

| Commit | Change | Three nodes on one disk: cycles/s | CPU-ms |
|---|---|---|---|
| 948ca84 | Before | 1141, 1042, 1103 | 4.22, 4.59, 4.29 |
| 0578c19 | glibc keeps freed buffers | 1067, 1047, 1274 | 4.43, 4.53, 3.69 |
| b451d86 | Own HTTP server | 1211, 501*, 1252 | 3.48, 3.27, 3.43 |
| 4c7f032 | The thread and the sums | 1220, 1027, 425* | 3.72, 3.92, 3.44 |
| df936fd | Peers encrypt in threads | 1226, 1385, 478* | 4.08, 3.51, 3.48 |
| df936fd | The same, second series | 1497, 1429, 326* | 3.23, 3.48, 4.74 |
| c60fc8d | The per-request trims | 1635, 1613, 301* | 3.11, 3.24, 4.41 |
| 99f17ca | Fewer batches; responses together | 1606, 1860, 377* | 2.76, 2.68, 5.51 |
| 3a12ca0 | 15 ms between batches | 1902, 372*, 988* | 2.55, 3.76, 3.49 |

\* Late in each series every variant slowed down, probably because the host's disk did. A third series separated two steps: 1407, 1526, 1635 before; 1549, 1788, 1685 with fewer batches; 1620, 1882, 1862 with responses together.

Slow bodies were spooled 16 KB at a time, with a burst p99 of 11.0 s; with 32 KB and `pwrite` it was 7.0 s. The first figure shared its machine with a second benchmark, so the gain is not established.

## Sums in a child process

At 400 cycles/s, 27% of the event loop's samples were in futex calls, handing the GIL over. The summing thread takes it for every read and every NumPy call. A child process now reads and sums; only the tasks and the totals cross a pipe.

Three alternating runs of each pair, on an otherwise idle 32-core VM:

| Change | Benchmark | Before | After |
|---|---|---|---|
| A prototype of the child | Embedded, cycles/s | 1183, 1166, 1192 | 1468, 1320, 1389 |
| | Embedded, CPU-ms | 1.16, 1.18, 1.17 | 0.98, 1.06, 1.04 |
| The child, with two smaller changes (the delay for a dead holder, shared barriers) | Failover burst, p99 in seconds | 11.4, 8.6, 9.0 | 8.3, 7.8, 8.5 |
| Six segments at once, instead of three | Failover burst, p99 in seconds | 8.8, 9.3, 10.6 | 8.2, 9.3, 9.4 |
| | Embedded, cycles/s | 1251, 1602, 1332 | 1672, 1610, 1321 |

The whole of commit f7f74b6, which also has a changed policy, against dd3ab88:

| | dd3ab88 | f7f74b6 |
|---|---|---|
| Embedded, cycles/s | 1465, 1507, 1389 | 1443, 1665, 1496 |
| Flower, right after each | 726, 657, 694 | 685, 753, 735 |
| Three nodes on one machine, cycles/s | 2021, 1703, 1660 | 1645, 1735, 1661 |
| The same, CPU-ms | 2.50, 2.95, 3.01 | 3.16, 3.00, 3.15 |
| Failover burst, p99 in seconds | 9.4, 10.2, 10.3 | 10.1, 8.8, 7.9 |
| 24 nodes at saturation, on different VMs | 8430, 8712, 8713 | 7594, 8071, 7460 |
| 24 nodes at 5,500/s, p99 in seconds, on different VMs | 0.38 | 1.9 |

From these, I concluded that the prototype's 17% had shrunk to 2%, and the child was nearly deleted. That was wrong: the two commits also differ in their policy. Commit 9c20554 against itself with `_MODEL_SIZES` empty, five alternating runs:

| | Thread | Child |
|---|---|---|
| Embedded, cycles/s | 1243, 1294, 1263, 1321, 1231 | **1393, 1339, 1526, 1474, 1557** |
| Three nodes, cycles/s | 1686, 1462, 1623, 1742, 1612 | 1698, 1619, 1734, 1893, 1770 |
| Three nodes at 400/s over loopback, p99 in ms | 53, 64, 60, 45, 44 | 53, 44, 47, 43, 64 |

The child gains 17% on two cores and 7% on three nodes. Without it, the embedded node is 1.7× Flower.

The child costs about 60 MiB. It is used for models of 10,000 to 999,999 values; those bounds are estimates, and only 50,000 was measured. `ProcessPoolExecutor` was the prototype, but it adds a tracker process and named semaphores that a SIGKILL leaves behind. If the child is dead, late or busy, a thread sums instead.

Six segments are within the noise, and cost 45 MiB in the burst. They stayed because the loop was only 77% busy after the failover, with all three segments always in flight.

The fault harness then found that the publisher's own share had no timeout: with its disk at 20 IOPS, no version appeared for 17 s. The local share now times out like a peer's, a holder that timed out is avoided for 30 s, and a standby takes over after 8 s instead of 30.

## The 13% lost on 24 nodes

The two figures above are from different VMs. These runs alternate on the same machines, in cycles/s. The second series on 12 machines followed the first by 20 minutes, when the hosts took up to 31% of a node's CPU time.

| | dd3ab88 | a6c4632 | a6c4632, three segments at once |
|---|---|---|---|
| 8 nodes on one machine, tmpfs | 3385, 3916, 3903, 4092 | 3578, 3780, 3886, 4090 | |
| 12 machines of 4 cores | 4768, 4559, 4123, 4081 | 4387, 4285, 4102, 4294 | |
| The same, second series | 3738, 3560 | 3649, 3222, 3586, 3446 | 3913, 3726, 3425, 3311 |

One commit on one set of VMs drifted by 25%, and the commits differ by 0 to 5%. Six segments do have a cost at saturation: the median check-in took 177 to 200 ms, against 142 to 156 ms with three. They stayed, for the burst.

## What I got wrong

- **"Threads are free if the work releases the GIL."** Validation in a thread made the node slower. Every NumPy or hash call in a thread must take the GIL back, and on these VMs each switch costs the event loop tens of microseconds; wake-ups and scheduling were 20% of the profile. What counts is the number of calls. Sums went from four calls per update to under one, with tiles too large for the L2 cache; alone, that is no faster (37 against 32 µs). Hashing in the loop instead is 9% slower on two cores, and up to 12% faster for three nodes; the thread stayed.
- **"The cost is in the bytes."** A cycle with 1,000 parameters costs half as much as one with 50,000. Without any socket, a cycle was 540 Python calls and 320 µs; the caches brought that to about 250.
- **"Waking the load generator distorts the result."** A generator that never sleeps changed little.
- **"Allocator settings will be a large gain."** They cut an aiohttp transfer from 1,336 to 426 µs in isolation, but that transport was replaced first, and the gain in a node is within the noise.
- **"Garbage collection and `malloc_trim` cost the burst 9%."** Without both, its p99 was 7.6 to 8.8 s against 8.4 to 9.9 s, and lower in all four pairs. But that variant always ran second. Running first, it had 8.2 to 10.2 s against 8.2 to 9.1 s. The embedded node gained nothing either.
- Transparent huge pages, and Debian's optimized Python build: no gain that two runs could show.

## The norm

The design asked for float64, because float32 squares overflow. The float64 copy was 7% of the loop's time. The sum of squares now runs in float32 (6 µs against 20), and is repeated in float64 if it overflows or is tiny. Rounding is monotonic, so the norm still reaches every power of two that a value reaches, which is all that the fixed-point sums need.

## What is still missed

- **1.5 CPU-ms on three nodes.** The profile is flat: interpreter 30%, kernel 30%, libcrypto 19%. Receiving replicas is 21% of the loop, because Python's `ssl` returns one record per call. Kernel TLS was not available. The next step is a separate process for replica writes, or a compiled extension.
- **p99 of 100 ms at 400 cycles/s on two surviving nodes.** See [peak latency](peak-latency.md).
- **`verify` over a network** reads from one node. Read-ahead across versions gave 456 updates/s on a history with 130 updates per version; before it, a different history with 12 per version gave 88 to 220.
- Looking up all 181,000 sealed receipts of a 24-node run did not finish in 120 s, so the remote runs sample them.

## No regression on 24 machines

Saturation had fallen from 8,712 to 7,594 cycles/s between two sets of VMs. Alternating on the same 24, dd3ab88 reached 7,720, 7,887 and 7,927, and b9bd60d reached 7,628, 7,688 and 8,144. The difference was the VMs.
