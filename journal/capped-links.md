# Measurements on capped links

The [window of transfers](transfer-window.md) was tuned by one developer and measured by another (both models). This entry has the measurer's runs. "0.4.0" is commit 082182f4.

## Method

```sh
python -m benchmarks links-compare ../0.4.0/src jobs reconnection slow-reconnection \
    reconnection-without-expect slow-node
python -m benchmarks links reconnection,loss_percent=1 --spans  # One run of a variant.
```

Each node has a network namespace, one worker and TLS. Its link carries 100 Mbit/s in each direction, behind a tail-drop queue of 50 ms (`tc tbf`), with CUBIC. A job downloads 200 KB and uploads 100 KB, which is stored three times, and a version is due every 4 s. Nodes, load and the emulated network share seven cores of an AMD EPYC virtual machine. `benchmarks/links/cases.py` has every parameter.

A run has a closed loop of 32 devices per node for 16 s, and then Poisson arrivals for 30 s. Rates are those of the last 12 and 24 s. Every device is new, opens its own connection and retries like the Python client; one that is told to wait leaves. The **gap** is the longest time in those 30 s in which no check-in on a node's own host saw a new version.

**The baselines do not depend on the build under test,** since a window that throttles would lower its own capacity.

- The **limit** counts only downloads, uploads and copies, and TCP's headers: 89.7 jobs/s, 119.6 uploads/s, and 134.5 jobs/s on five nodes with one half-speed link. It ignores versions, handshakes and acknowledgement packets, so full links reach about 90% of it.
- The **capacity** is the median closed loop of 0.4.0 in the same series. With 8 devices per node, as in the first reports of the collapse, that loop gave only 50 to 64 jobs/s, and every share would look better.
- **Arrivals** come at 4.5 times the limit, which is 5.0 to 5.7 times the capacity.

Each run checks every download's digest and every final receipt, and replays the last versions. One run that an error of the harness ended is left out. In all runs below, every acknowledged update was applied.

**The host took up to half of the cores' time, in bursts.** That also stalls the emulated network, which the window then rightly sees as delay. No run was dropped for it, and the tables give the stolen cores.

## Overload and one slow link

The targets are 90% of the capacity for `jobs`, 80% of it for the reconnections, 80% of the limit for `slow-node`, and a gap of 10 s. Misses are bold. The last build measured is f3c700b1. Its rounds went through the cases in turn, with single runs of 0.4.0 among them, so **only the earlier series alternates strictly.** The capacities, 80.5 jobs/s and 104.4 uploads/s, are medians of both series.

| Case | Build | Per second | % of the limit | % of the capacity | Gap, s | Stolen cores |
|---|---|---|---|---|---|---|
| `jobs` | 0.4.0 | 0.1 | 0 | 0 | 16.8 | 0.0 |
| | 9ab86b7b | 80.5 | 90 | 100 | 6.0 | 0.0 |
| | f3c700b1 | 59.4, 77.6, 77.5 | 66, 87, 86 | **74**, 96, 96 | 5.5, 7.2, 7.8 | 2.9, 0.7, 0.2 |
| `reconnection` | 0.4.0 | 29.0 | 24 | 28 | 24.6 | 0.1 |
| | 9ab86b7b | 107.4 | 90 | 103 | 5.2 | 0.0 |
| | f3c700b1 | 88.8, 102.2, 102.1 | 74, 85, 85 | 85, 98, 98 | 4.9, 5.7, 5.1 | 1.8, 0.2, 0.1 |
| `slow-reconnection` | 9ab86b7b | 86.5 | 72 | 83 | 6.3 | 0.0 |
| | f3c700b1 | 78.8, 86.0, 80.3 | 66, 72, 67 | **75**, 82, **77** | 6.6, 5.9, 7.8 | 0.7, 0.1, 0.2 |
| `reconnection-without-expect` | 9ab86b7b | 88.8 | 74 | 85 | 6.8 | 0.3 |
| | f3c700b1 | 83.2, 90.3, 89.4 | 70, 76, 75 | **79.7**, 86, 86 | 7.7, 5.5, 7.3 | 0.5, 0.0, 0.0 |
| `slow-node` | 0.4.0 | 53.7 | 40 | | 24.0 | 0.3 |
| | 9ab86b7b | 67.4 | **50** | | 10.0 | 2.6 |
| | f3c700b1 | 94.5, 97.8, 90.0 | **70**, **73**, **67** | | 7.6, 9.8, 9.8 | 0.4, 0.1, 0.1 |

With seven workers per node, the default on these cores, 9ab86b7b had 107.4 uploads/s in `reconnection`, and a gap of 7.1 s. `jobs` was not run so.

An earlier series, on a41cf10c:

| Case | Build | Per second | % of the limit | % of the capacity | Gap, s | Stolen cores |
|---|---|---|---|---|---|---|
| `jobs` | 0.4.0 | 0.1, 0.1 | 0, 0 | 0, 0 | 30, 30 | 0.0, 0.4 |
| | a41cf10c | 79.7, 81.2 | 89, 91 | 104, 106 | 6.2, 5.5 | 0.5, 0.1 |
| `reconnection` | 0.4.0 | 28.5, 21.9 | 24, 18 | 28, 21 | 22.8, 26.7 | 0.2, 1.0 |
| | a41cf10c | 106.8, 88.2 | 89, 74 | 103, 85 | 5.2, 6.7 | 0.2, 1.9 |
| `slow-reconnection` | 0.4.0 | 0.5, 4.0 | 0, 3 | 0, 4 | 16.9, 24.4 | 0.2, 1.1 |
| | a41cf10c | 89.5, 74.8 | 75, 63 | 92, **77** | 5.2, 6.6 | 0.1, 2.5 |
| `reconnection-without-expect` | 0.4.0 | 0.0, 0.0 | 0, 0 | 0, 0 | 30, 25.8 | 0.7, 2.4 |
| | a41cf10c | 87.9, 49.9 | 74, 42 | 84, **47** | 7.6, 4.9 | 0.1, 3.5 |
| `slow-node` | 0.4.0 | 53.2, 64.4 | 40, 48 | | 13.1, 6.4 | 1.0, 2.3 |
| | a41cf10c | 97.2, 92.6 | **72, 69** | | 8.3, 6.9 | 0.3, 2.2 |

**One slow link cannot reach much more than 80%.** A payload goes to its writer and the writer's two successors. The slow link therefore receives the uploads of three nodes, at most 60 per second, and the other two nodes send at most 30 jobs each. That is 120 per second, or 89% of the summed limit, and versions take a tenth of it. This is arithmetic; a placement that spares the slow node was not tried.

## Where the time goes

One run each with `--spans`, on a41cf10c and 0.4.0. Times are means unless marked.

| | Jobs, 0.4.0 | Window | Reconnection, 0.4.0 | Window |
|---|---|---|---|---|
| Acknowledgements per second | 0.2 | 73.9 | 20.6 | 96.7 |
| Computing: cores of the three nodes | 2.6 | 3.2 | 3.4 | 2.9 |
| Idle and stolen, of seven cores | 2.4, 0.1 | 1.9, 0.7 | 1.7, 0.4 | 2.2, 0.8 |
| Sending: links in use, inbound and outbound | 46, 96% | 72, 94% | 99, 35% | 88, 62% |
| Packets dropped | 15% | 0.0% | 6.9% | 0.3% |
| Waiting, s: a check-in in the node, for its barrier | 2.2 | 0.13 | 0.21 | 0.09 |
| An admitted upload, for its body | 0.6 | 0.09 | 2.0 | 0.14 |
| Then for its segment's turn, copies and commit | 11.9 | 0.56 | 15.4 | 0.54 |
| A segment, for its copies | 7.6 | 0.19 | 6.8 | 0.21 |
| A segment, for its commit | 3.6 | 0.15 | 0.17 | 0.14 |
| A step (median) | None ended | 5.4 | 5.7 | 1.7 |
| Of which sums, and storing the version | | 2.5, 0.9 | 3.7, 2.4 | 0.3, 1.0 |
| A device's upload with its retries, p50 and p99 | 6.4, 6.6 | 0.7, 3.7 | 22, 28 | 9.7, 26 |

The links are full in both builds. In 0.4.0 they carry downloads and bodies whose copies then time out. With the window, a reconnecting device spends nine tenths of its time before its body: in the queue for a slot, or after a refusal. There are about 12,000 refusals in 30 s, each with a TLS handshake. A step still shares the full link with the devices, and under `jobs` takes longer than the interval. The disk's share of the copies was not measured apart.

When 3,000 devices reconnect within 6 s (`reconnection,device_count=3000`), the links allow 25 s. Half, 90% and all were acknowledged after 15, 26 and 31 s on 4c312db4, and after 33, 41 and 43 s on 0.4.0. So the spread `Retry-After` leaves no idle tail.

## Conditions that the window was not tuned on

They were chosen where a false signal would throttle a healthy cluster, or where the signal would be absent. **Each is one run, not alternated, on three, four or seven cores.** The misses went to the window's developer, and the benchmark was public from the start, so only the first build's column is held out. A cell has the closed loop's rate, then that of the arrivals.

| Case | Limit | 0.4.0 | 581ddddf, the first window | Later |
|---|---|---|---|---|
| **Overload** | | | | |
| Embedded node, jobs | 60 | 49; 8 | 51; **9** | 54; 63 (4c312db4) |
| Embedded node, reconnection | 120 | 114; 52 | 117; **79** | Not run |
| Nodes 80 ms apart, reconnection | 120 | 66; 0 | **30; 22** with 1.8 of 4 cores stolen, and 53; **58** | 61; **56** (4c312db4) |
| Devices 300 ms away, reconnection | 120 | 78; 34 | 83; 44, and 83; 67 | |
| 1% loss, reconnection | 120 | 107; 18 | 105; 79 | |
| 1 million values, 200 Mbit/s, jobs | 9.0 | 6.7; 0.4 | 6.3; 7.8 | |
| The same, reconnection | 12 | 9.4; 4.5 | 9.4; 8.6 | |
| 20 Mbit/s, jobs | 18 | 13; 0.1 | 15; 15 | |
| 20 Mbit/s, a queue of 500 ms, four workers, reconnection | 24 | | | 22; 20 (11481300) |
| A queue of 5 ms, reconnection | 120 | 99; 33 | | 104; 92 (4c312db4) |
| The outbound queue in the network, jobs | 90 | | | 79; 80 (11481300) |
| Only outbound capped, jobs, three saturated cores | 90 | 77; 2 | 62; **35** | |
| No workers, jobs, three saturated cores | 90 | 71; 1 | 70; **31** | |
| Four workers, reconnection | 120 | 108; 12 | 110; 72 | |
| Publisher killed, reconnection | 120 | 110; 0 | 108; 69, gap 5.7 s | |
| Publisher paused for 8 s, reconnection | 120 | 100; 18 | | 109; 89, gap 7.1 s (11481300) |
| Publisher restarted with an empty disk, jobs | 90 | 72; 0.3 | | 83; 67, gap 8.0 s (11481300) |
| The Python client, reconnection | 120 | 98; 6 with two load processes | | 108; **38** with two (11481300), 107; 99 with four (93a99fe2) |
| **Arrivals at 0.3 to 0.6 of the limit** | | | | |
| Nodes 80 ms apart | 90 | 43; 39, and 73; 60 | **29**; 42, and **59**; 49 | |
| The same with 0.5% loss | 90 | 25; 17 | 37; 22 | |
| 2% loss | 90 | 64; 46 | 50; 44 | |
| Devices 200 ms away with 16 KB of TCP buffers | 90 | 37; 35 | 38; 43 | |
| 80% of the devices at 100 kbit/s | 90 | 73; 53 | 58; 48 | |
| 70% of the devices at one node, reconnection | 120 | 96; 70 | 98; 69 | |
| **Closed loop on three saturated cores** | | | | |
| 256 values | | 202 | 244 | |
| 1 Gbit/s | 897 | 292 | **173**, with 0.3 cores stolen and no `wait` | Not repeated |

What they showed:

- **The first window did nothing on an embedded node,** which collapses too. Its only signal came from peers.
- **Between sites it leaves the links about half idle.** The closed loop got 126 to 148 `wait` answers per second at 33 to 67% of the outbound rate.
- **Devices at 250 kbit/s made it oscillate** between 0 and 182 acknowledgements per second, for a mean of 70. The later builds damp that.
- **A publisher on the slow link delays versions.** On 581ddddf, `slow-node` had a gap of 13.4 s, with sums of 4 to 5.5 s, until another node took over.
- **On saturated cores the rate halves,** but does not collapse. The check-ins that are told to wait still cost their handshakes.

Wrong guesses of the measurer:

- The Python client's 38 per second looked like a bug. Two load processes could not run 540 new clients per second.
- The delay's relay is a Python process. On busy cores it added its own queue, and a healthy cluster told 11 of 54 devices per second to wait. With the relay at the highest priority, none waited. Where a cell has two runs, the second has that priority.

Not run on the last build: any of these conditions. Not run with any window: 10 million values, BBR, a cap on the inbound direction alone, and any overload longer than a minute.

## Runs of the first cases that failed

The scripts that first showed the collapse offer five times their own closed loop's rate from one process, and require 80% of that rate.

| Run | Build | Result |
|---|---|---|
| Jobs, beside other tests | Before b827911e | **52%** |
| Reconnection, on a quiet machine | b827911e | **72%** |
| Two independent testers' recorded runs under overload | Before b827911e | **Both failed the check that under 1% of the requests fail, and one missed the deadline, at 23 s.** Their records are gone, and were not examined |
| Reconnection, three cores of a busy machine | 3eeb401f | **64%** with 4% steal time, 97%, 93% |
| Jobs, the same cores | a8e028b0, 3eeb401f | 105%; 107%, 119%, 119% |
| Reconnection, alternately | b827911e | 88%, 81%, 92% |
| | 3eeb401f | 85%, 99%, 91% |
| All scripts in one go, on six cores of a busy machine. The rebuild's five nodes ran beside these two | abc11613 | Jobs 82%, reconnection **68%.** The rebuild, the export and the receipts passed |

**The reconnection's generator is saturated.** In the six alternating runs it ran or waited for a core 96 to 100% of the time, with over 400 new TLS connections per second, and its event loop lagged by 1.0 to 1.6 s on average. A trace of the run with 64% shows the effect. Each node had admitted 50 to 250 uploads whose bodies the generator had not sent yet, the links were 56% used, and the bodies then arrived in bursts. The script's own guard only looks for 5% of idle time on all cores together, which a single saturated process does not reach. So the result falls with that process's share of a core. The runs with 52%, 68% and 72% were not traced, and probably had that cause; the jobs' failure did not recur. The scripts are unchanged.

A node refuses what exceeds its link, so under overload a check of the failure rate cannot pass. The missed deadline fits [the least limit of several workers](bugs/workers-multiply-the-least-limit.md), which is not confirmed.

## After the fixes for slow uploads and workers

These are two runs each of abc11613, on six cores. Only the last row alternates with 0.4.0, and the others use the capacity from above. Every acknowledged update was applied.

| Case | Per second | Share | Gap, s |
|---|---|---|---|
| `slow-reconnection` | 89.6, 83.7 | 86, 80% of the capacity | 5.6, 5.8 |
| `reconnection-without-expect` | 87.8, 80.0 | 84, **77%** of the capacity | 5.1, 7.0 |
| `slow-node` | 94.5, 92.3 | **70, 69%** of the limit | 6.8, 6.6 |
| A closed loop of uploads, nodes 80 ms apart | 70.8, 68.6; 0.4.0 had 82.8, 69.8 | | 5.2, 5.4; 0.4.0 had 6.5, 8.4 |

Two expected failures in `tests/transport/test_transfer_window.py` show probable causes in the model. A reconnection of slow devices admits seconds of them before any signal. And between sites, commits took 1.2 s, where the floor allows 1. No test shows the slow link's shortfall, or that without `Expect`: the model has neither several nodes nor receive buffers.
