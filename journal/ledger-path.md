# The ledger process, its batches, and the links between nodes

Three nodes had [lost 17%](throughput-0.4.0.md), 16 cores were little faster than 8, packet loss set the tail with a node down, and a burst of 150,000 uploads did not finish.

## Method

`python -m benchmarks throughput --processes 20 --concurrency 1000`, on 32-core EPYC VMs. Each comparison alternated two commits on its own VM, so rates compare only within a row. For the single changes, a wrapper ran the same load for 7 s and read CPU time by process. It checked every download, every acknowledgement, the ledger's count and every twentieth final receipt. **Several VMs lost up to nine cores to their hosts.** CPU times are µs per cycle.

## Each change alone

| Change | Load | Cycles/s before | After | CPU before | After |
|---|---|---|---|---|---|
| Jobs share a record and an operation (86b23b76) | Three nodes, 12 cores | 2,096, 2,062, 2,282 | 2,166, 2,535, 2,469 | Ledger 948, 924, 828; etcd 803, 769, 703 | 741, 611, 645; 565, 469, 499 |
| One device enters the census without whole-panel NumPy calls (588d65f0) | The same | Not compared on one VM | | 15% of the ledger's profile | Ledger 663, 627, 566 |
| Intervals grow with the load (f1f62af4) | The same | 2,078, 2,301, 2,532 | 2,099, 2,601, 2,667 | Ledger 663, 627, 566; etcd 556, 553, 535 | 632, 513, 486; 528, 401, 386 |
| The step in a child, and cached replies (b6c856e2, 12b054d3; not separated) | 16 cores, persistent connections | 2,647, 4,550, 3,497 | 3,829, 4,116, 4,883 | Ledger 257, 211, 232 | 202, 199, 181; child 11 |
| The same | 16 cores | 2,126, 3,288, 3,858 | 3,609, 3,170, 3,487 | Ledger 306, 247, 234 | 214, 235, 225 |

In the last two rows, steal time hides any change of the rate. A step took 0.6 to 0.7 s instead of 1.0 to 1.1 with persistent connections.

The first intervals were linear in the rate. That raised the median acknowledgement at 400 cycles/s with a node down from 18 to 24 ms to 26 to 29, so they are now quadratic (da68b8ed). The segment interval's minimum still grows with the node count: without it, the workers of 24 nodes would write segments of one upload, and I had no such cluster to measure that.

## Why 16 cores stop

| 16 cores, one run each | Cycles/s | Server's idle time, % | Ledger process, cores |
|---|---|---|---|
| Defaults | 3,281, 3,084 | 29, 26 | 0.91, 0.86 |
| Data in memory | 3,197 | 23 | 0.88 |
| 10,000 values | 4,151 | 30 | 0.97 |
| Persistent connections | 3,857 | 53 | 0.92 |
| 3,000 cycles in progress | 4,275 | 18 | 0.92 |

**It is not the disk. The ledger process is saturated,** since one GIL allows it one core. Its loop ran for 65 to 75% of the time, and its timers were 7 ms late on average. A commit took 78 ms, of which SQLite had 8. The load generator is the next limit: OpenSSL 3.0's client handshake makes a cycle cost it 3 ms, so its 16 cores end near 5,300 cycles/s.

The policy's step had only 2% of the samples that held the GIL, but its 106 ms of CPU time took 600 ms beside the loop. I guessed that these handovers were the loop's missing third. **They were not, or not all of it:** with the step in a child, the loop still runs for about 65% of the time, and is 5 to 8 ms late. The sums' results and SQLite still pass through threads. A switch interval of 0.5 ms (4,605 against 4,244 cycles/s) and 8 ms between a worker's frames (4,759 against 4,328) were single runs within the noise, and were not kept.

What remains is flat: check-ins have 35% of the profile, admission 15%, applying records 11% and frames 11%. The gate's reviews do not appear. Only answering check-ins and admission in the workers, from a shared device table, would remove half of it. That was not built.

## Packet loss

nftables dropped 0.5% of the packets on the peers' and Raft's ports, in a network namespace. Three nodes shared 8 cores, one was down, and 400 cycles/s ran for 8 s.

| p99, ms | Acknowledgement | Check-in |
|---|---|---|
| Linux's 200 ms minimum retransmission timeout | 50, 35 | 59, 50 |
| 20 ms on fedpace's sockets, with the linear intervals | 59, 70 | 152, 223 |
| The same, and on the route, which covers etcd | 50, 53 | 45, 43 |

**These short runs did not reproduce the 243 ms** that loss on every port had given at 250 cycles/s. Tail loss probes repair most losses, and one stall of 200 ms decides a run's p99. So the socket option's own gain is unmeasured. The second row suggests that Raft's links matter, which only `deploy/peer-routes.sh` covers.

## A burst of 150,000

The fault was the load generator's. It lost a refusal that arrived before its request, and then waited for its 30 s timeout. And 50,000 connections from one address to one port made the kernel's search for a source port 89% of its CPU time.

| `burst --kind fast --no-tls`, 1,000 values, three nodes | Uploads | p99, s | Largest node, MiB |
|---|---|---|---|
| Before, on 3 busy cores | 15,000; 150,000 | 11; 248 | 226; 470 |
| After, on the same | The same | 21; 163 | 242; 445 |
| After, on 12 idle cores | The same | **1.6; 15.6** | 343; 704 |

Each is one run. Other devices' check-ins had a p99 of 11 s during the last.

## The result

Release 0.3.0 (9d7aaed) and 3785f48a, which also has that day's changes to the workers, alternated. Each ran the benchmark itself for 5 s, with every receipt checked and every version replayed.

| | 0.3.0 | 3785f48a | Goal |
|---|---|---|---|
| Three nodes on 12 cores, cycles/s | 2,643, 2,891, 2,695 | 2,505, 2,893, 2,910 | 1.6 times |
| CPU, total; ledger processes | 4,338, 4,046, 4,273; 470, 426, 465 | 4,517, 3,999, 3,962; 544, 441, 435 | |
| 16 cores, cycles/s | 3,772, 4,514, 4,132 | 3,878, 4,454, 4,179 | 1.7 times the rate of 8 |
| CPU, total; ledger process | 3,246, 2,895, 3,096; 241, 204, 218 | 3,218, 2,923, 3,079; 219, 197, 200 | |
| Packet loss, one run each: acknowledgement p99 and p99.9, ms | 40; 243 | With the route: 45; 66 | p99 100 |
| The same: check-in p50 and p99, ms | 17; 31 | 26; 48 | |

**The regression is gone, and both throughput goals are missed:** neither rate differs from 0.3.0's by more than the noise. On three nodes the workers have about three quarters of the CPU time, 3,100 µs per cycle, and the goal allows 2,700 in all. The roofline is 1,110. At 400 cycles/s, check-ins are slower than in 0.3.0, probably because a new installation's jobs still wait for a second operation.

## A second round: what a request waits for

`python -m experiments.ledger_profile` runs the same load, and reports each process's cores, the event loop's time in the run queue, spans and a profile. It checks what the wrapper above did. The VMs are as above, and rates again compare only within a row.

**The first profile misled me.** A sampler that does not stop the process gave 20% to the bare event loop and 16% to check-ins, so I blamed the number of frames. Limiting them to 2,000 per second left the loop as busy as before. `perf` found 8% in the kernel and 68% in the interpreter, and a blocking sampler found 34% in check-ins, 14% in admission and 15% in their messages.

| Change | Load | Before | After |
|---|---|---|---|
| A check-in is its own message and waits only for its own record; the census's job records follow within 0.1 s; fewer frames; a step's arrays bypass the pickle (3d7e9b10, 6669f761; not separated) | 16 cores, persistent connections: cycles/s | 5,722, 5,611, 6,146 | 6,062, 6,271, 6,566 |
| | Check-in p99, ms | 184, 170, 162 | 60, 51, 53 |
| | 16 cores, one run: cycles/s | 4,150 | 4,748 |
| | 400 cycles/s, one of three nodes down, 3.6 to 4.2 cores stolen: check-in p50, ms | 98, 95, 102 | 64, 60; 19 without steal time |
| | The same: acknowledgement p99, ms | 162, 137, 146 | 165, 145; 41 without steal time |
| A cached pace, an early test for job records, a smaller admission message and fewer copies of a frame (d8337b67) | 16 cores, persistent connections, 2,000 in progress: cycles/s | 6,226, 6,705, 6,769 | 6,939, 7,252, 7,166 |
| | The ledger process, µs per cycle | 143, 133, 132 | 121, 118, 116 |

In the first row's profiles, the threads' share of the GIL fell from 12 to 6%. Three further changes have no gain of their own that I could measure:

- An embedded node's busy interval is 15 ms instead of 30. With 8 ms, one pair of runs had 4,925 cycles/s against 4,370, and a commit of 30 ms against 36.
- A step uses the child process from 200 updates on. Steal time decided both pairs of runs.
- Garbage collection parsed a file name for each pending segment, which was 12% of a ledger process's profile with 24 nodes.

**A new installation is slow** while its census fills, which takes 4,096 job records and 2,048 more for each halving of the sample. Each was a second append beside the uploads', and its whole batch of check-ins waited for it. That is gone. The first clusterings also come every few seconds, and each stops every node's loop for 25 to 50 ms. That remains.

### What did not help

| Option | Result |
|---|---|
| Six concurrent operations on a node with a long interval (a04529f6) | 24 nodes on one VM: a barrier took 443 and 307 ms, against 307 and 313. etcd's latency rose with the requests |
| Every node watches the log | The same cluster: the wait for records fell from 84 and 76 ms to 47 and 18, but check-ins' p99 rose by a quarter to a half. One run each, on full cores |
| gRPC instead of etcd's JSON gateway | A barrier cost three members 2.9 and 3.2 ms of CPU time instead of 3.4, and took 1.8 and 2.1 ms instead of 2.3. Raft is the cost |
| `GOMAXPROCS` 1 or 4, `GOGC=400` | 1 saved 12% of etcd's CPU time in one run; the others nothing |
| Cumulative counts in the search for an absence, and incremental k-means | Bit-exact, but only 5 to 30% faster. Not worth a change of replayed code |

**Check-ins and admission stay in the ledger process.** Eight machines with 40 million devices answered 22,000 check-ins/s with 0.31 cores in each ledger process, and their workers' handshakes were the limit. Workers would need the gate's state, the labels, the job rate's counts and the device table. I also considered a shared table of the highest base version per hash slot, which admits an upload without a message. It works only while few uploads arrive during a job, as in the benchmark, and not in a large fleet.

### What stands in the way

By my estimate, the roofline of the ledger process is about 15 µs per cycle: two lookups at 2 µs, applying a header at 2.3, and five messages at about 1.5. It uses 117, spread over some hundred Python calls, and so carries about 7,400 cycles/s.

| Goal | Measured, one run each | Limit |
|---|---|---|
| 16 cores at 1.7 times the rate of 8 | 4,428 and 4,329 against 3,352 and 3,445: **1.3 times** | The load generator. With 2,000 cycles in progress, it had 0.5 of its 16 cores idle, and the server 2.8. With persistent connections the node carried 7,432, with 0.87 cores in the ledger process |
| p99 of 100 ms at 400 cycles/s | Over loopback, on several commits: 33 to 47 ms without steal time, 65 with one stolen core, 88 with two, and 119 to 165 with three or four | Wake-ups. An append passes through many threads, and took 5 ms without steal time and 20 ms with it, while half of the cores were idle |
