# Where the time goes at full size

## The questions

One machine of 32 cores cannot hold 24 nodes of eight cores and their load, and its nodes have no links to fill. So these need separate machines.

1. What limits 24 nodes with 40 million known devices when the publisher is killed: cores, links, disks or coordination? This needs 24 nodes and 16 load machines.
2. How many check-ins of that population do eight nodes answer, and what limits them? This reuses the same machines.
3. Where do the seconds of the burst of 15,000 uploads go when etcd's leader is killed? Three nodes and six load machines.
4. Where do the milliseconds of an upload go at 400 cycles/s on two of three nodes of four cores, without and with packet loss? Three nodes and a load machine.

## Method

The machines are AMD EPYC virtual machines, 2 to 3 ms apart, whose traffic passes tunnels that use their own cores. Their speeds vary between runs, and by more than a factor of 2 between machines. All runs use TLS, 50,000 values, a new connection per cycle and log-normal activity.

```sh
python -m benchmarks network HOST:PORT... --index $INDEX --start-time $T   # The links' limit.
python -m benchmarks rooflines                                             # The disk's and the cores'.
python -m benchmarks.timing.spans run/node1/spans.jsonl serve node1        # Instead of `fedpace serve`.
python -m benchmarks.timing.sampler $STOP_TIME $PID > run/node1/machine.jsonl   # On every machine.
python -m benchmarks load admin run/load0/result.json --start-time $T --devices 40000000 \
  --concurrency 16000 --duration 35 --audit-stride 50 --machine-index 0 --machine-count 16 --processes 7
python -m benchmarks.timing.report run $T 13 35
```

For check-ins, `--rate 45000 --job-fraction 0.01` replaces `--concurrency`. `benchmarks.generated_devices` puts the 40 million devices into the first seal, which takes 3.5 minutes. Release 0.2.0's runs began with an empty device table.

The generator checks each download's digest and each receipt, and then fetches final receipts: all in a burst, and 2 to 20% otherwise. Afterwards the ledger's count is compared with the acknowledgements.

| Limit, measured on the same machines | Slowest | Median | Fastest |
|---|---|---|---|
| TCP in both directions at once, 24 machines, MB/s | 93 | 262 | 460 |
| Synchronous disk writes, MB/s | 865 | 1,520 | 2,520 |
| SHA-256, AES-GCM and the sums of 200 KB, µs | 314 | 220 | 173 |

## Before the changes (`0998d574`)

Each column is one run, and further runs are in parentheses. A share is that of the surviving nodes' core time, from the kernel's counters. Steal time is what the host withheld.

| | 24 nodes, 40 million devices, publisher killed | 8 nodes, 45,000 check-ins/s offered | Burst of 15,000, leader killed | 400 cycles/s, 2 of 3 nodes |
|---|---|---|---|---|
| Goal | 20,000 cycles/s | All, with p99 1 s | p99 6 s | Upload p99 100 ms |
| **Measured** | **7,050/s** (5,000 during the rebuild) | **20,700/s**, p99 8.0 s (12,000/s with 0.58 s) | **p99 30.7 s**, p97 7.5 s (p99 11.1 s) | **p99 227 ms** (341; 266 with 0.5% loss) |
| **Limit** | 18,000/s | 97,000/s | 5.0 to 11.4 s | 12 ms |
| How it is counted | The survivors' link rates, over 300 KB each way | 58 cores that are not stolen, over 0.15 ms of P-256 and 0.43 ms in the tunnels | 1.5 GB into each survivor, at these machines' 132 to 299 MB/s | Four round trips and two fsyncs |
| Ratio to the limit | 2.6 | 4.7 | About 1, but for the timeouts | 19; the median 7.7 |
| Check-in: p50, p99 | 0.37, 1.28 s | 0.71, 8.0 s | Of other devices: p99 2.4 s | 131, 373 ms |
| Download: p50, p99 | 0.07, 0.61 s | 0.12, 1.07 s | | 40, 206 ms |
| Upload: p50, p99 | 1.50, 5.06 s | 0.54, 1.73 s | 5.4, 30.7 s | 93, 227 ms |
| Phase finished on 50%, 90%, all machines | A step's totals returned: 1.7, 2.9, 4.3 s | The same: 0.28, 0.41, 0.48 s | Uploads: 5.4, 7.3, 31 s; both nodes alike | A step's totals: 0.18 s on both |
| Workers | 20% | 67% | 38% | 29% |
| Ledger process | 5% | 4% | 4% | 11% |
| Sums and the policy | 2% | 0% | 8% | 3% |
| etcd | 1%; 14% on its leader | 1% | 3% | 11% |
| Tunnels | 11% | 15% | 16% | 12% |
| Steal | 16% | 9% | 7% | 5% |
| Idle | **44%** | **3%** | 21% | 28% |
| Sending: the busier direction over the link's rate | 54% | 10% | **About 100%** | 17% |
| The disk is busy | 18% | 11% | 29% | 25% |
| An upload waits in the node for, mean | The commit limit 1,100 ms, the commit 356, copies 134, its body 55 | A check-in: the barrier 220 ms, the worker's loop 100; and 400 before it is read | Memory and its body 2,250 ms, a segment's start 375, copies 410, the commit 260 | The commit 26 ms, copies 18, its body 12, a segment's start 7, admission 5 |
| Why the last were last | Slower machines: the five with the slowest uploads lost 23 to 41% to steal. The step waits for all | Overload; all nodes were equally full | A fault: 294 connections missed the killed node's reset | Workers wait for a core as long as they run |

**No acknowledged update was lost, and no answer was wrong.** The ledger's count equalled the acknowledgements in every run with retries, but for one late upload of an earlier, overloaded run. The last versions of two bursts and of the run with 400 cycles/s were replayed.

### What limits each

- **24 nodes wait for each other.** A holder sums its share in 0.24 s, but its 2.4 MB of totals take 0.5 to 2.5 s for each of two hops. A step then lasts 5 s, the commit limit starts, and the rate swings between 2,500 and 12,000/s. The limit shortens nothing, since a small step is as slow as a large one. A commit takes 356 ms, although etcd's append takes 96. Garbage collection was 14 to 23% of the ledger process. 65% of the downloads were float32.
- **Check-ins are bound by the workers' handshakes,** at 1.8 ms each. The guess that the ledger process would be the limit was wrong: it used 0.3 cores. Under overload, the rate decayed from 33,000 to 17,000/s, and 227,000 attempts timed out instead of being refused.
- **The burst is bound by the links.** Without a kill it took 7.4 s too, because each of three nodes receives every payload. Full links raise etcd's append from 12 to over 100 ms. The generator lacked the shipped client's failover, hence the 30 s.
- **400 cycles/s are bound by fixed costs.** There are 293 segments and 188 appends per second for 395 uploads, so batching saves little, and a cycle costs 13 CPU-ms against 8 at 7,000/s.

### Traffic that it handles badly

| Traffic | Result |
|---|---|
| 20,000 jobs/s offered to 8 nodes that carry 4,200, with one attempt of 10 s | **244 acknowledgements/s.** Check-in admitted every job, transfers filled the links, etcd's append took 2.2 s, and nodes reported no quorum. Of 132,000 stored updates, 106,000 were never acknowledged |
| A seal with 40 million devices | 400,000 random updates touch every page, so it writes all 2.9 GB to each voter: 39 s idle, and 57 s under load. After a takeover, the former publisher went on with its own for 62 s |
| The start of nodes without a vote | 21 took 115 to 132 s to load that state, of which 40 s were the voters' start. A voter takes 17 to 22 s |
| A burst of 60,000, leader killed | 39 s and 2.3 GB, so time is linear. Other check-ins had a p99 of 7.8 s |
| A burst of 15,000 at 20 to 250 kbit/s, leader killed | p99 9.9 s beyond the transfer |

## Further questions

5. Did the changes that followed this table move its rows? The same machines.
6. They changed check-ins, sums, handshakes and membership. Do the guarantees still hold in three sites 80 ms apart, where machines lose unsynced writes? Six nodes and a recorder.

## Between the changes

The second cluster's links were half as fast: 116 MB/s on average, and 43 at the slowest. **Figures of different clusters are therefore not comparable.** The first reading of its 5,560 cycles/s (`ce0829ca`) was that the new choice of holders had gained nothing. That was wrong: the links had not been measured yet, and they were full.

| `1b8f7fb9`, 24 nodes, an empty device table, no kill, one run each | Cycles/s | By second | Upload p50, p99 | Step |
|---|---|---|---|---|
| Defaults | 6,970 | 2,700 to 9,600 | 1.17, 5.4 s | 4.0 s |
| Without the commit limit (`_OVERDUE_SECONDS = 1000`) | 9,130 | 6,800 to 10,500 | 0.76, 5.3 s | 8.5 s |

So the statement above that the limit shortens nothing does not hold on full links: it halves the step, for a quarter of the rate.

The float32 downloads had two causes, both in the benchmark. The generator's updates had a nonzero mean, so the weights outgrew float16, and a new installation's first 20 versions are mostly float32. Later runs have centred updates and a warm-up.

## After the changes (`5eef5a3d`)

This cluster's links had 124 to 499 MB/s, and 257 on average, much like the first's. Every figure is of three runs, and the rows below the limit describe the run in bold. The three runs of 24 nodes used one installation, whose killed node restarted 28 s before the next, so the later ones include its repair. Their rates are of the 22 s from 3 s after the kill.

| | 24 nodes, 40 million devices, publisher killed | 8 nodes, 45,000 check-ins/s offered | Burst of 15,000, leader killed | 400 cycles/s, 2 of 3 nodes |
|---|---|---|---|---|
| Goal | 20,000 cycles/s | All, with p99 1 s | p99 6 s | Upload p99 100 ms |
| Measured | 6,900, **8,110**, 12,710/s | **35,900**, 36,500, 38,600/s; p99 3.2, 2.3, 1.8 s. The rest were refused | 5.9, **7.3**, 15.1 s | 137, 159, **204** ms |
| Variant | | Resumed TLS: 41,300, 42,900, 43,700/s; p99 3.6, 6.5, 3.4 s | The Python client: 16.1 s | 0.5% loss: 107, 165, 225 ms |
| Limit, counted as above | 19,700/s | 140,000/s, with 0.25 ms in the tunnels | 5.2 s, at 291 MB/s | 12 ms |
| Ratio to the limit | 2.9, 2.4, 1.5 | 3.6 to 3.9 | 1.1, 1.4, 2.9 | 11 to 17; the median 4 |
| Check-in: p50, p99 | 0.46, 2.4 s | 0.68, 3.2 s | Of other devices: p99 2.0 s | 52, 325 ms |
| Download: p50, p99 | 0.06, 0.45 s | 0.15, 0.98 s | | 10, 43 ms |
| Upload: p50, p99 | 0.84, 5.9 s | 0.56, 1.5 s | 4.7, 7.3 s | 49, 204 ms |
| Phase finished on 50%, 90%, all machines | A step's totals returned: 0.7, 1.1, 1.6 s | The same: 0.33, 0.46, 0.47 s | Uploads: 4.7, 6.8, 7.9 s; one node at 6.8 and one at 7.9 | A step's totals: 0.16, 0.20, 0.21 s |
| Workers | 20% | 64% | 34% | 29% |
| Ledger process | 5% | 5% | 4% | 10% |
| Sums and the policy | 1% | 0% | 5% | 3% |
| etcd | 1%; 9% on its busiest member | 1% | 2% | 9% |
| Tunnels | 10% | 14% | 14% | 13% |
| Steal | 17% | 12% | 10% | 6% |
| Idle | 45% | 4% | 28% | 28% |
| Sending | 48% | 11% | 77% | 47 MB/s |
| The disk is busy | 23% | 21% | 24% | At most 20% |
| An upload waits in the node for, mean | A segment's start 530 ms, the commit 490, copies 100, its body 40 | A check-in: the barrier 190 ms, the worker's loop 70; and 380 before it is read | Memory and its body 1,900 ms, copies 460, a segment's start 310, the commit 175 | The commit 21 ms, copies 15, a segment's start 5, admission 4, its body 3 |
| Why the last were last | Slower machines, with up to 51% steal, and a seal of 23 s | Overload | More work: that node got 9,548 uploads, and the other 5,395. In the run of 15.1 s, the survivors had 28 and 39% steal | One node had 12% steal and the other 1%, and it ended last in 38 of 40 steps |

The ledger's count equalled the acknowledgements in all these runs, and no sampled receipt was lost. The three bursts were replayed, the last 13 versions at 400 cycles/s, and a whole run of 12 nodes whose publisher was killed (54,024 updates). **The runs with 40 million devices were not replayed.** `benchmarks.remote_outage` with the leader killed gave each of 122,500 updates one outcome, and replayed 625 versions. The served loss did not rise, while the training loss rose 7.4 times. A run on `18098912` had a burst p99 of 11.1 s.

The comparison with the first table is between clusters, and not alternating. The check-ins' gain, from 20,700/s, and the shorter sums, from 4.3 s to 1.4 to 2.0 s, are larger than the spread of the runs. The rate of 24 nodes is not shown to have changed. It is below release 0.2.0's 12,300 to 14,800, which had an empty device table and links of 374 MB/s; the two releases were not run side by side.

Further runs:

- Offered 24,000 check-ins/s right after the start, with 27% steal, the eight nodes answered 23,900 with a p99 of 1.8 s. The load machines were 72% busy at 45,000, which adds to those latencies.
- The first 20 s of 400 cycles/s after a start, with all three nodes, had a p99 of 658 ms. The table's runs follow such a warm-up.
- 20,000 jobs/s on eight nodes still collapse, to 320 acknowledgements/s (`--rate 20000 --job-fraction 1`). All 152,051 stored updates of that installation were applied.
- A seal with 40 million devices took 7 to 8 s beside the check-ins, and 23 s beside 8,000 cycles/s. The 24 nodes still needed 179 s to start.

## What stands in the way of twice the limit

| Row | Obstacle | The measurement that shows it |
|---|---|---|
| 24 nodes | etcd and the step share the voters' links and cores with a full share of the devices. Every check-in and commit waits for etcd, and a late step limits commits | Nodes are 33 to 47% idle. An append takes 13 ms on two lightly loaded nodes, and 82 to 197 ms here; the run with 82 was the fastest, and that with 197 the slowest. Without the commit limit, the rate was 31% higher |
| | The goal itself needs fewer bytes | At 300 KB per cycle, these links allow 18,000 to 19,700/s |
| Check-ins | A connection's cost in the workers, of which the elliptic curves are a small part | 1.14 ms per check-in, and 0.74 with resumption, against 0.15 of P-256 |
| Burst | Nothing, unless the host withholds cores. Fewer bytes would lower the limit | 1.1 and 1.4 times the limit |
| 400 cycles/s | Fixed costs of small batches, in processes that queue for four cores | 336 segments/s for 399 uploads. A commit alone takes 21 ms, and workers wait 1.12 s/s for a core while they run 1.15 |

Not tried: giving voters fewer devices, or the ledger's packets priority; and a job rate that follows the links.

## Why 16 cores are not twice 8

**The one machine that holds both the node and its load is full.** It has 32 virtual cores and nothing else runs. Each cell is the range of six runs of `throughput`, three each on `082182f4` and `eeaa7367`, alternately, with 125 cycles in progress per core. The two commits do not differ.

| The node's cores | 4 | 8 | 16 |
|---|---|---|---|
| Cycles/s | 1,853 to 2,081 | 3,379 to 3,643 | 4,783 to 5,567 |
| The node's CPU time per cycle, ms | 1.91 to 2.15 | 2.17 to 2.33 | 2.54 to 2.74 |
| The generator's | 2.58 to 3.63 | 2.68 to 3.23 | 2.60 to 3.02 |
| Busy cores of the node, and of the generator | 4, 5 | 8, 10 | 13.6, 14 |
| The ledger process, cores | 0.4 | 0.6 | 0.8 |

The ratio of 16 to 8 is 1.41 to 1.57 here. A virtual core slows down as others work: `openssl speed -multi N ecdhp256` gives 18,600 operations/s on one, 17,400 each on 8, 16,000 on 16 and 13,300 on 32. From 18 busy cores to 28, that alone costs about 11%, and the node's cycle costs 17% more. The rest is the node's idle 15%, while the generator's 16 cores are as busy as the node's. So these runs show no limit of the product. The next one is the ledger process, at 0.15 ms per cycle: about 6,600 cycles/s. Measuring it needs a separate load machine beside one of 16 cores, which was not available.

## Questions for release 0.5.0

Capped links on one machine show the collapse and its fix, but with 100 Mbit/s, at most five nodes and few workers. These need separate machines: 24 nodes and 16 load machines of eight cores, the smallest set that carries the job at full size.

7. With 40 million known devices and the publisher killed, does a window of transfers bring 24 nodes within 1.5 times their links' limit, or does it throttle links of 100 to 500 MB/s? Release 0.4.0 and the new code alternate on the same machines, each run on a new installation, and one run is replayed.
8. If it does not, what do the nodes wait for then?

## Capped links and distant sites on one machine

These are the cases that first showed the collapse, with their own harness, each on eight cores of an otherwise idle machine. Release 0.4.0 and `4b7d04c9` alternated, and no answer was wrong. The capacity is that of a closed loop in the same run. [The project's benchmark](capped-links.md) has the harder variants, the shares of time and the misses.

| One value per run | Target | Release 0.4.0 | `4b7d04c9` |
|---|---|---|---|
| Five times the capacity in jobs: per second; % of the capacity | 90% | 6, 2, 0.1; 10, 3, 0 | 77, 76, 77; 113, 119, 119 |
| The same by reconnection | 80% | 22, 11, 21; 24, 13, 24 | 80, 88, 89; 94, 96, 101 |
| Longest gap between versions in those, s | 10 | 18, 36, 36 | 5.8, 7.6, 5.9 |
| Sealed receipts per second on the slowest node | 400 | 78, 82, 82 | 926, 886, 988 |
| An export's round trips per seal | Under 2 | Not ended in 115 s, 4.2, 9.0 | 0.5, 0.7, 0.7 |

On a machine that was busy with other tests, the jobs once reached only **52%**, with a gap of 11.3 s. The cause was not examined.

## 24 machines with the window of transfers

**The target of 1.5 times the links' limit is missed: 2.1 to 2.2 times, against 2.2 to 2.7 for release 0.4.0.** The method is the one above. Each run had a new installation, its own measurement of the links, a warm-up of 45 s, and the publisher killed in second 10. Rates are of seconds 13 to 35. A cycle now obeys a node's second `wait` before it chooses another node.

The order on one cluster was: `f9b7dc76`, 0.4.0, 0.4.0, new, 0.4.0, new, new. *New* is `79c1944b` without the cork on paced downloads. The first run found that stall, and gave 8,800 cycles/s, 2.21 times its limit. So the order is interleaved, but not strictly alternating.

| One value per run | Release 0.4.0 | New |
|---|---|---|
| **Cycles/s** | 7,240, 7,630, 7,820 | 7,630, 9,160, 7,770 |
| Before the kill, seconds 2 to 10 | 11,330, 8,270, 11,750 | 9,140, 10,470, 9,700 |
| Links, MB/s: mean (slowest) | 209 (94), 254 (166; only 15 measured), 284 (158) | 222 (84), 255 (111), 228 (116) |
| Limit: the survivors' links over 300 KB | 15,900, 19,500, 21,300 | 17,000, 19,500, 17,000 |
| **Ratio to the limit** | **2.19, 2.55, 2.72** | **2.22, 2.13, 2.18** |
| Upload: p50; p99, s | 1.31, 0.96, 1.15; 5.6, 4.7, 4.9 | 0.90, 0.65, 0.71; 3.4, 4.0, 4.5 |
| Check-in | 0.45, 0.43, 0.43; 1.6, 2.8, 1.8 | 0.48, 0.37, 0.37; 1.3, 1.9, 1.4 |
| Download | 0.06, 0.07, 0.06; 0.5, 0.6, 0.5 | 0.08, 0.07, 0.07; **1.9, 2.0, 2.4** |
| Longest gap between versions after the takeover, s | 4.9, 5.1, 5.4 | 4.3, 4.2, 4.3 |
| A step's totals returned from 50%, 90% and all holders, s | 1.6, 2.4, 2.5; 1.6, 2.4, 2.7; 1.3, 2.3, 2.7 | 1.1, 1.8, 2.2; 1.1, 1.8, 2.1; 1.3, 2.6, 2.8 |
| Workers, % of the survivors' cores | 19, 20, 20 | 22, 26, 24 |
| Ledger process; sums | 4, 4, 4; 1, 2, 1 | 5, 5, 5; 2, 2, 2 |
| Tunnels | 10, 11, 11 | 11, 12, 11 |
| Steal | 19, 20, 16 | 18, 18, 22 |
| Idle | 44, 41, 45 | 41, 34, 35 |
| Sending, % of the link's rate; the disk is busy | 56, 50, 44; 20, 24, 20 | 54, 57, 54; 21, 27, 25 |
| An upload's mean time in the node, ms | 1,650, 1,370, 1,460 | 1,050, 920, 1,060 |
| Of which the commit; the copies | 454, 434, 416; 122, 120, 103 | 453, 327, 320; 85, 81, 83 |
| A check-in's barrier; etcd's append, ms | 338, 375, 326; 131, 137, 118 | 410, 294, 263; 145, 92, 94 |
| Why the last were last | They waited for the commit limit | The same, and a node that had lost half its cores to steal refused their download or told them to wait, for up to 37 s |

The ledger's count equalled the acknowledgements in all seven runs, and none of the 2% of final receipts that were fetched was lost. The last run was replayed whole on a load machine: 64 versions and 334,289 updates, in 430 s.

**The gain in rate is within the spread of the runs,** and before the kill the new code was slower in two runs of three. Uploads are faster, and downloads have a longer tail. On a cluster with links of 312 MB/s, an earlier commit carried 12,850 cycles/s without a seal, 1.9 times its limit.

### Each change's own gain

| Change | Gain | Where |
|---|---|---|
| The window of transfers | None here: alone it gave 2.96 times the limit in one run on another cluster. It ends the collapse on full links | [Design](transfer-window.md), [runs](capped-links.md) |
| The GIL's switch interval | A step's sums, 2.6 s to 1.5 in single runs | [The publisher's event loop](publisher-event-loop.md) |
| Spans merged in batches | The loop's longest block, 300 ms to 9 | The same |
| No cork on a paced download | The median download, 0.26 s to 0.07. It undoes a stall that the window had added | This table, and the run of `f9b7dc76` |
| Voters without devices or payloads; longer waits for a voter's records | None, and worse. Not kept | The publisher's event loop |

### What stands in the way

| Obstacle | The measurement that shows it |
|---|---|
| A cycle waits twice for the ledger, and each wait is three of etcd's appends | Barrier and commit take 0.6 to 0.9 s together. With 16,000 in progress, 1.5 times the limit needs a whole cycle in 1.2 to 1.4 s. More cycles in progress only lengthened the queues |
| Every node applies every record in one Python thread, and the voters also publish and pass on records | At 13,000 cycles/s, that thread was in a call for 68% of the samples on an ordinary node, and 78 to 83% on the voters. Taking the voters' devices away did not change it |
| A step waits for its slowest holder, and a step of over 4 s starts the commit limit | The rate by second still falls to about 2,500 for some seconds of each run |
| The limit is that of idle machines | It comes from four bulk streams per machine. With real traffic, the tunnel's one thread used 0.7 cores at 12,400 cycles/s, which allows about 18,000, where that cluster's limit was 21,900. The host withheld up to half of a machine's cores |
