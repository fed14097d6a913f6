# Where a cycle's CPU time goes

**An embedded node on 8 cores went from 3,150 to 3,610 cycles/s, 5.3× Flower, and three nodes from 2,620 to 3,100. The goal of 10× is missed, and so are those for two connections and three nodes.** [An earlier entry](worker-cpu.md) has the first attempt.

## The profile

```sh
python experiments/cycle_profile.py --server-cpus 8 --processes 20 --concurrency 1000
python experiments/cycle_profile.py --nodes 3 --server-cpus 12 --processes 20 --concurrency 1000
```

It samples the servers' cores with `perf`, the kernel included, on an idle 32-core AMD EPYC VM with Python 3.11.7 and OpenSSL 3.0. Rates under it were about a tenth lower. Each column is the run of three with the least steal time. Columns are from different VMs, which differ by up to 15%.

| CPU-µs per cycle | Embedded, before (b00d31c5) | Embedded, after (342d7a24) | Three nodes, after (d1a6bd0b) | Roofline, embedded | How the roofline was counted |
|---|---|---|---|---|---|
| Interpreter, event loop and parser in the workers | 753 | 732 | 908 | About 10 | An estimate for three heads in compiled code |
| OpenSSL, apart from AES and SHA-256: mostly the handshake | 615 | 547 | 640 | 210 | The sampled share of its three necessary P-256 operations |
| `malloc`, locks and the rest of libc, mostly for OpenSSL | 155 | 147 | 191 | 0 | |
| TCP in the kernel; on loopback, both ends' packets | 354 | 313 | 538 | 50 | 270 KB on an open connection, timed alone |
| Record encryption | 118 | 103 | 274 | 72 | AES-GCM on 270 KB, timed alone |
| SHA-256 and XXH3 | 73 | 79 | 86 | 65 | SHA-256 of 100 KB; the protocol fixes the algorithm |
| Copies in user space | 47 | 44 | 85 | 3 | One copy |
| Decoding, finiteness and norm | 44 | 41 | 44 | 15 | An estimate for one cast and one dot product |
| Other system calls; wake-ups | 58; 33 | 58; 36 | 95; 75 | 0 | |
| Direct write and fsync | 26 | 25 | 60 | 19 | In a segment of ten |
| Page faults | 2 | 1 | 6 | 0 | |
| Sums, with their read | 280 | 222 | 226 | 127 | A compiled kernel, in a node |
| Ledger and step processes | 207 | 197 | 453 | | |
| etcd | | | 267 | | |
| Idle, and kernel threads | 62 | 24 | 491 | | |
| **Total** | **2,827** | **2,567** | **4,439** | **About 570** | |

The roofline's transfers, write and sums are those of the earlier study, whose total of 780 includes OpenSSL's whole handshake. The page cache is not involved, page faults are gone, and the disk costs 1%. So preallocated files, another digest and fewer passes over the payload have little to gain, and were not built.

## Each change

| Change | Measured alone | In a node |
|---|---|---|
| TLS settings | A connection: 962 to 825 µs | Handshake over interpreter time: 0.79, 0.78, 0.82 before; 0.69, 0.72, 0.70 after |
| Sums by tiles | An update: 180 to 123 µs | Three nodes: 336, 362, 357 to 226, 249, 246 µs |
| Longer intervals between replicated segments | | Workers, ledgers and etcd: 3,911, 4,197, 4,463 to 3,706, 3,810, 3,763 µs |

The last two were in the same runs, and are told apart by process. Together they took three nodes from 2,703, 2,508, 2,365 to 2,704, 2,694, 2,654 cycles/s under the profiler, and the idle share from 4 to 10%.

### TLS

The server's time for a handshake, 100 KB each way and the close, in µs. These are medians of 200 connections, with the variants alternating on one core of a busy Intel Xeon VM.

| Variant | TLS 1.3 | TLS 1.2 |
|---|---|---|
| Before | 962 | 807 |
| **No TLS 1.3 ticket** | 882 | 834 |
| **AES-128-GCM with SHA-256 first** | 894 | 789 |
| **No automatic chain** | 944 | 824 |
| No session cache; no middlebox mode; one signature algorithm; one group | 971; 945; 960; 963 | 827; 793; 805; 811 |
| Read-ahead; with a 64 KB buffer; buffers kept | 950; 927; 952 | 832; 815; 812 |
| The three in bold, and no session cache | **825** | **761** |
| The same with read-ahead | 823 | 756 |
| pyOpenSSL with OpenSSL 4.1, tuned alike | 825 | 731 |
| BoringSSL (`utls`), through memory buffers | 808 | 716 |

Neither library is worth a dependency: pyOpenSSL cannot set the ticket key that workers share, and `utls` is a beta release that loses in copies what it gains in the handshake. In a cruder test, memory buffers cost `ssl` itself 10 to 20% more than the socket, and conda-forge's Python 3.14 with OpenSSL 3.6 took 25% less. The kernel had no TLS module.

Of OpenSSL 3.0's first handshake step, 599 stack samples put 15% in the key exchange, 15% in a second multiplication that checks the client's point, 12% in the signature and 12% in key generation. The rest is lookups and key derivation. No setting removes the check.

- **AES-128** has the strength of the P-256 certificates. The node only reorders the suites that the system enables.
- **Tickets.** The first version sent none in TLS 1.3, which broke resumption for other clients. The Python client never resumes, and now says so with an ALPN name. That also saves it about 235 bytes per connection.

### Sums

An update used to be decoded whole, scaled into a block of 6.4 MB, and read back. Now 32 payloads go from their wire encoding to the totals 2,048 columns at a time. The tensor's scale and the update's power of two are one multiplication, which rounds identically, so every format replays as before.

| µs per update, Intel Xeon | Before | After |
|---|---|---|
| 50,000 int16 values, ten per segment; one per segment | 180; 193 | 123; 159 |
| The same in 100 tensors | 689; 605 | 247; 456 |
| 50,000 float32; float16 | 150; 305 | 130; 241 |
| 5 million int16 | 38,756 | 20,187 |
| 256 int16, one per segment; 256 float32, 100 per segment | 23; **2.3** | 17; **3.2** |

NumPy's default buffer made the tiles' multiplication slow: 159 against 128 µs with `setbufsize(512)`.

### Segments

A replicated segment has three writes instead of one, but its interval followed the same rule. It is now three times as long, up to 80 ms. Below 57 uploads/s per worker, the floor of 10 ms applies as before.

## Result

Alternating runs of `throughput --server-cpus 8 --processes 20 --concurrency 1000 --duration 5 --audit-stride 20`, both under the newer load generator. The newer commit also has changes to the ledger process, worth about 35 µs. Every run checked each download, the ledger's count and a sample of final receipts, and replayed its history.

| | 0998d574 | e0f23103 |
|---|---|---|
| Cycles/s | 2,960, 3,209, 3,154 | 3,051, 3,610, 3,997 |
| CPU-µs | 2,648, 2,456, 2,504 | 2,518, 2,176, 1,973 |
| Flower 1.42 | | 722, 646, 677 |
| Two connections, cycles/s | 2,147, 2,433, 2,343 | 2,560, 2,594, 2,589 |
| CPU-µs | 3,693, 3,280, 3,397 | 3,103, 3,073, 3,077 |

| `--nodes 3 --server-cpus 12`, on another VM | 0998d574 | 342d7a24 |
|---|---|---|
| Cycles/s | 2,642, 2,622, 2,078 | 3,101, 3,311, 2,782 |
| CPU-µs | 4,320, 4,371, 5,312 | 3,613, 3,448, 4,003 |
| Of that, the ledger processes | 505, 520, 690 | 391, 362, 459 |
| Cycle p99, s | 0.73, 0.71, 0.87 | 0.55, 0.51, 0.61 |

The older commit's third run had much steal time.

## What failed

- **Rounding each update while it is in the cache** (111f8115) gained 10% alone, and nothing in a node.
- **Grouping handshakes and sends within an iteration,** for the caches. Single runs suggested 7%. With the variants alternating every 0.4 s in one process, a cycle took 1,741 µs; 1,713 without the wait for a ClientHello that has arrived; 1,803 with deferred sends too; and 1,691 with iterations of 30 ms.
- **Leaving a short backlog in the kernel,** so that no worker queues connections while another is idle (`experiments/shared_backlog.patch`). Three nodes carried 3,217, 2,764, 1,695 cycles/s with it, and 2,984, 1,563, 2,063 without, on a VM too noisy to tell. It would also delay every connection under overload by up to 0.4 s.
- **glibc's `mxfast=0` and `tcache_count=500`.** libc's share did not change.

## The load generator

- **Failover.** It had no readiness probe, and a backoff of 10 ms. It now has the Python client's probe, timeouts and schedule. Its devices share one probe per process and node, as clients with one session do; separate devices would each open a connection for theirs.
- **Rotation.** Copying the client showed that one node got a dead node's whole share. Half of the Python clients now rotate backwards. The C client still rotates one way.
- **A handshake timeout** was not added to the Python client. Its watchdog starts before the connection, so a silent node is left after 4 s, as a test now shows. A connection that a ready node has lost waits 60 s, in the handshake as in any other phase.
- **Compact downloads** ended in long runs. The generator's updates had a constant mean, so the weights grew until float16's error passed a quarter of an update's norm, after about 180 versions. With a mean of zero, 8 to 10 of 10 check-ins offer float16 from about version 20 to the end of a run of 197. Runs of 5 s still have 30%, from the [rounding trial](rounding-trial.md).

## What stands in the way

10× Flower allows about 1,200 µs. OpenSSL, libc, TCP and encryption alone take about 1,000 without the profiler, and no wheel that was tried is more than 6% cheaper. [A newer runtime](worker-cpu.md#a-newer-runtime) helps Flower more. The interpreter's 700 are about 330 calls of Python functions, of which the costliest has 3% of a worker's time.
