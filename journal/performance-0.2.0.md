# Performance of release 0.2.0

A **cycle** is a check-in, a download and an acknowledged upload of a model of 50,000 values, on a new connection. Unless a row says otherwise, it uses the defaults: TLS, credentials, durable copies, and **compact** transfers of 100 KB down (float16) and 100 KB up (int16). **int8** is `scheduling.upload_encoding = "int8"`, 50 KB up. **float32** is 200 KB each way.

## Results

Unless stated, the figures on this page are from release 0.2.0. Lists have one value per run. Release 0.1.0 has no compact transfers; in those rows it downloads float32 and uploads int8. No run lost an acknowledged update or gave a wrong answer.

Release 0.3.0 has about the same embedded throughput with the defaults on 8 cores: 2,614, 2,645 and 2,796 cycles/s, alternating on one VM with 2,665, 2,744 and 3,032 of release 0.2.0 (`--server-cpus 8 --processes 16`). Its median is 4% lower.

| Benchmark | Target | Result | Release 0.1.0 | Met |
|---|---|---|---|---|
| Embedded, 8 cores, plain HTTP, float32 | 10× Flower | 4,800, 4,954, 5,105 cycles/s: 8.3× to 8.6× | 817, 1,211, 1,243 | **No** |
| The same on 2 cores | No slower | 1,367, 1,932, 2,073 | 947, 1,205, 1,287 | Yes |
| Embedded, 8 cores | 60% of the plain rate | 2,617, 2,763, 3,178: 56%. float32: 1,784, 2,048, 2,639: 41% | 395, 500, 544 | **No** |
| 2,000 cycles/s offered to 2 cores for a minute, about twice their capacity | 90% of peak goodput; refusals within 2 s; versions on time | 807, 970 and 765 cycles/s: 98%, 97% and 73% of the peak measured just before. Refusals within 1.7 s; a version every second | Not measured | In two of three |
| 1,600 new connections/s with a check-in each, on one core | Each served or promptly refused | 746, 887 and 894 served per second; the rest refused within 1.6 s; no timeout | 755; the rest time out | Yes |
| 2,000 check-ins at the same instant, on 4 cores | p99 0.74 s | 0.60, 0.65, 0.67 s | 1.6 s | Yes |
| 400 cycles/s for 30 minutes; three machines of 4 cores, one down | p99 100 ms, or 3× that of `relay` beside it | Acknowledgement p50 121 ms, p99 820 ms, maximum 23 s; `relay` p99 352 ms. At most 498 MiB | p99 0.3 to 3.3 s, without TLS | **Not 100 ms**; 2.3× `relay` |
| 15,000 uploads at once; three machines of 8 cores, leader and publisher killed | p99 6 s; other check-ins 1 s | p99 7.3, 8.2, 9.4 s; check-ins 1.3 to 1.9 s. int8: 3.5, 30, 31 s. float32: 12, 15, 20 s | 17, 26, 38 s; check-ins 2 to 30 s | **No** |
| The same at 20 to 250 kbit/s, with 300 ms round trips | p99 10 s beyond the transfer | 8.8, 9.0, 11.7 s | 31, 36, 47 s | In two of three |
| 5,500 cycles/s offered to 8 machines of 8 cores, publisher killed | All carried | 5,488 and 5,441, with an acknowledgement p99 of 0.8 s; 1,852. int8: 5,607, 5,467, 3,962. float32 at saturation: 2,051, 2,852, 3,060 | Needed 24 machines, without TLS | In two of three |
| 24 machines of 8 cores at saturation, publisher killed | 20,000 cycles/s | 12,344, 14,763, 14,821. int8: 22,944. float32: 9,696 | 7,825 in float32, without TLS or a kill | **No**; with int8, yes |
| Power loss of all three voters, on separate machines | An acknowledgement within 5 s of the start | 4.3, 5.1, 5.3 s | 8.5 s | In one of three |
| 40.6 million devices, 64 values, embedded | 4 GiB; restart in 30 s | 3,159 and 3,211 MiB; 9.6 and 15.6 s | 4,636 MiB; 13 s | Yes |
| `verify` on 8 cores | 10,000 updates/s | An export: int8 11,700, float32 8,000. Over the network: 9,600 and 4,900 | 3,400 and 4,400; 2,600 and 1,700 | Only an int8 export |

The 0.1.0 figures of the 400 cycles/s, 8-machine, 24-machine and power-loss rows are from other machines. The others are from the same machines as 0.2.0's. The three values of a burst, of 8 machines and of the power loss are from three clusters that ran side by side.

## Limits and misses

| Row | Roofline | What limits it | Steal time; retransmitted segments |
|---|---|---|---|
| Embedded, plain | 5,700 cycles/s at the measured 1.4 CPU-ms; the disk allows 9,500 | CPU. Ten times Flower's 597 cycles/s needs under 1.3 CPU-ms, of which SHA-256, sums and the kernel take half | The VM waited for 0.1 to 0.7 cores |
| Embedded, TLS | 2,900 cycles/s at 2.8 CPU-ms | CPU. A full handshake and encryption with OpenSSL 3.0 cost as much as the rest of a cycle | The same |
| Burst | 4.0 s for 1.5 GB into each survivor at the mean 374 MB/s; 8.6 s on the slowest machine | The network, and the failover. The int8 medians are 2.7 to 4.3 s. In two int8 runs, 1 to 3% of the devices heard nothing until their 30 s timeout. Without a kill there was no timeout, and the int8 p99 was 3.5, 3.8 and 5.3 s, so the killed machine's resets were probably lost | 3 to 29%; 0.4 to 0.6% |
| Slow burst | The killed node's devices start again after 6 s | That restart. The medians are 2.4 to 4.4 s | 0 to 47%; under 0.1% |
| 8 machines | 8,700 cycles/s at the mean rate; 4,100 at the slowest machine's | The slowest machine, since devices choose nodes at random. The cluster that missed had the three slowest links, of 175 to 233 MB/s | Median 4%, at most 45%; median 0.2%, at most 1.3% |
| 24 machines | 28,700 cycles/s at the mean rate; 13,400 at the slowest machine's | It carries 18,000 to 21,000 until a [step's transfers](sum-tree.md) on the full links make a version late. Backpressure then limits uploads for a few seconds. Steps take 3 to 5 s | Median 5%, at most 48%; 0.1 to 0.5% |
| Power loss | | Starting Python takes 2.5 to 4 s of it, and etcd's cold start 1 s | Not recorded |
| Overload | The peak | The rate of two cores varied from 765 to 1,048 between runs on one VM; the run with 73% was not explained further | The VM waited for 0.01 cores at most |
| 400 cycles/s | `relay`: p50 33 ms, p99 352 ms | The network and busy machines: 75 to 79% CPU with the tunnels and `relay`. The comparison is weak. `relay` added its own 400 cycles/s with uploads of 50 KB, and its generator fell up to 43 s behind its schedule. Check-in offered float16 for only 9% of the downloads, so the others were 200 KB. The slower node refused connections at times. Per five minutes, the p99 was 0.3 to 0.5 s four times, and then 0.8 and 1.3 s; that rise is unexplained | 1.5 and 14%; 0.2% |

## Hardware

The machines are VMs with Python 3.11 and OpenSSL 3.0: a busy Intel Xeon for the 40.6 million devices, and AMD EPYC for the other rows. *Steal time* is the share of a VM's CPU time that its host withheld. One-machine rows ran on 32 cores, with the node restricted to some of them and the load on the others. Separate machines are joined by tunnels that use their own cores, with a round trip of 3 ms. Repeated runs differ by about 15%, and by far more when a host is busy.

| Resource | Measured |
|---|---|
| Disk: `O_DIRECT` writes with `fdatasync`; reads | 1,895 MB/s; 3,890 MB/s |
| TCP per machine of 8 cores, in both directions at once | 175 to 688 MB/s, 374 on average |
| For 200 KB: SHA-256; AES-GCM; one update's sums | 131 µs; 55 µs; 72 µs |

## Sizing

For each compact cycle that it serves, a cluster node sends, receives and writes 300 KB. It uses about 5 CPU-ms when busy, etcd included, and an embedded node 2.8. A node needs about 700 MiB with eight workers, and up to 1.7 GiB in a burst or at saturation. Cores beyond about 14 add little, since the ledger process is then the limit.

The table is extrapolated, for 45 uploads per device and day.

| Devices | Mean uploads/s | Nodes, with one down | Network per node, each way | Disk per day, all copies |
|---|---|---|---|---|
| 10,000 | 5 | 1 (embedded) or 3, of 2 cores | 1 MB/s | 45 GB embedded, or 135 GB |
| 120,000 | 63 | 3 of 4 cores; 8 cores for peaks of 400/s | 6 MB/s; 40 at the peak | 1.6 TB |
| 1 million | 520 | 4 of 4 cores | 52 MB/s | 13 TB |
| 10 million | 5,200 | 10 of 8 cores | 175 MB/s | 135 TB |
| 40 million | 20,800 | 24 of 8 cores, with int8 | 180 MB/s | 270 TB |

The default policy's job rate lowers these rates. Archiving and pruning bound the disk. Devices should offer P-256 or X25519 (how): a P-384 handshake costs a node six to eight times as much. A worker accepts four per second, and asks further clients to retry with P-256, which adds a round trip.

## Method and commands

The load generator draws devices with log-normal activity, gives each its own credential, and makes every payload distinct. It has 120,000 identities, 1.2 million for 8 machines, and 40 million for 24, of which a run reaches only a part. It checks every download's digest, every receipt, and that versions never decrease. Afterwards it fetches a sample of the final receipts, and compares the number of acknowledgements with the ledger's; four runs on 8 machines and one burst of 0.1.0 lack a final count. One-machine runs also run `fedpace verify`. The default policy runs without a job rate, and publishes every 1 to 2 s. CPU time and proportional memory cover each node's whole process tree.

Embedded rates are over 4 s, and those of 8 and 24 machines over the 17 to 27 s that start 3 s after the kill. Flower 1.42 runs `start_server` with FedAvg on the same cores: synchronous, in memory, with 64 persistent streams whose clients echo the weights.

Run these from a checkout, with `.venv/bin` and `.tools/bin` on `PATH`. Each prints a last line of JSON, and needs 10 to 20 GB of disk (`--directory`). A TLS cycle costs the load generator 3 CPU-ms.

| Row | Command |
|---|---|
| Embedded, and Flower | `make benchmark-throughput ARGS="--server-cpus 8 --processes 16 --concurrency 1000 --duration 4 --no-tls --float32"` |
| Embedded with the defaults | `python -m benchmarks throughput --server-cpus 8 --processes 20 --concurrency 1000 --duration 4` |
| Overload | `python -m benchmarks overload --rate 2000 --processes 16`; `--kind check-ins --rate 1600 --duration 22 --server-cpus 1`; `--kind minute --devices 2000 --server-cpus 4` |
| Bursts on one machine | `make benchmark-burst`; `ARGS="--kind slow"`, `"--kind stale"`, `"--no-expect"` |
| Restart of three killed voters | `python -m benchmarks restart` |
| 40 million devices | `python -m benchmarks devices --known 40000000 --devices 1200000` |
| `verify` | `python -m benchmarks verify` |
| Another release's nodes | `python -m benchmarks --server-source /path/to/src ...` |
| Rooflines | `python -m benchmarks rooflines`, and `network` on each machine |
| The network's own latency | `python -m benchmarks relay a b` on host a, `relay b a` on host b, and `relay-load a b --output result.json` |

On several machines, with `T` a Unix time about a minute ahead:

```sh
python -m benchmarks init run --init=--hosts=a,b,c --init=--parameter-count=50000 \
    --init=--set=retention.prune_after_versions=30
fedpace serve run/node1                  # On each host, with its own directory. Then kill one.
python -m benchmarks monitor PID --start-time $T --duration 1800
python -m benchmarks load run result.json --start-time $T --duration 1800 --rate 400 --audit-stride 100
python -m benchmarks check run           # Counts the ledger's updates, and replays the last versions.
```

For saturation, replace `--rate` with `--concurrency` (about 670 per node), run `load` on several machines with `--machine-index` and `--machine-count`, and merge the results with `report`. For a burst, run `load-burst` (`--slow`) and `load-probes` instead of `load`, and `report` without `--stop-second`. The journal has each change's own gain: [workers](worker-processes.md), [overload](connection-overload.md) and [large clusters](sum-tree.md).

## Failover times

One of three nodes fails at 400 uploads/s, with a version every second and a client timeout of 1 s. These are the maxima of the `failover` scenario with release 0.2.0, on eight idle cores of one machine.

| The node is | Without acknowledgements on the others | Without a new version |
|---|---|---|
| Killed | 0.1 s | 1.1 s |
| Paused | 0.6 s | 2.1 s |
| Cut off | 0.6 s | 2.4 s |

On separate virtual machines with contended cores and a client timeout of 3 s, acknowledgements paused for up to 7 s, and for up to 10 s after a power loss of all three.

## Repair and seals

Measured with release 0.1.0, on six shared cores of an AMD EPYC VM with one virtual disk under ext4. Each command follows `python -m benchmarks`, uses a model of 256 parameters, and ends by checking every receipt and replaying the history. Performance has the figures for uploads.

| Figure | Value | Command |
|---|---|---|
| A node refills an empty disk with 344,000 extents of 1 KiB, under 300 uploads/s | 33 s | `repair --duration 80` |
| An embedded node's memory after 1,000, 2,100 and 2,900 seals | 119, 123 and 125 MiB | `seals --duration 720` |
| With pruning, after 1,100, 2,100 and 3,200 seals | 132, 132 and 129 MiB | `seals --duration 1000 --init=--set=retention.prune_after_versions=200` |

The times count from when the node serves. Every node also reads all of its data before `node wait` returns. When refilling large extents, `storage.repair_bytes_per_second` is the limit.

## Bytes on the link

HTTP bytes in both directions for a 200,000-byte model in float32, with the Python client and without TLS
(`python -m experiments.client_transfers`):

| `chunk_bytes` | Download | Upload |
|---|---|---|
| Whole model | 200,426 | 200,852 |
| 16,384 | 206,582 | 209,414 |
| 2,048 | 249,566 | 269,797 |

Transfers resume without `chunk_bytes`, so set it only where a modem or TLS stack limits a message.

## The simulator

Measured with release 0.1.0 and its default policy.

| Simulation | Workers | Updates | Wall time | Machine |
|---|---|---|---|---|
| `correlated`, 2,000 devices, FedBuff with Adam and a buffer of 16 | 0 | 59,000 | 12–14 s in three runs | Busy 32-vCPU AMD EPYC (Zen 5), OpenBLAS's AVX-512 kernels |
| `woodmere`, a whole day of 10,170 versions, default policy | 16 | 4,788,000 | 8 min 12 s in one run | 26 otherwise idle cores of the same |

```sh
time fedpace simulate woodmere
```

Workers train and sum, and one more process computes the devices' schedules. The ledger and the policy step run in the main process, so more than about 12 workers gain nothing, and the time grows with the number of versions. Workers may train a job whose upload is then refused.
