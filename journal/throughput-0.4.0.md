# Throughput before release 0.4.0

Nobody had timed the changes since release 0.3.0 (9d7aaed). At 28ddff68, **an embedded node has the same throughput, and three nodes have 17% less.** Nothing was optimized then; the last section has the release.

## Method

```sh
python -m benchmarks throughput --server-cpus 8 --processes 20 --concurrency 1000 --duration 10
python -m benchmarks throughput --nodes 3 --server-cpus 12 --processes 20 --concurrency 1000 --duration 10
```

Each table is from its own idle 32-core AMD EPYC VM with Python 3.11.7 and etcd 3.4.23, so rates compare only within a table. The rows alternated, and each list has every run in order. The load generator had the other cores. Settings are the defaults, except that the benchmark publishes every 1 to 2 s and has no job rate or update budget. Its devices neither validate nor request signatures, and no canary is open. Every run checked each download's digest, each final receipt and the ledger's count, and `verify` replayed every version. None failed.

## Results

CPU times are milliseconds per cycle. A wrapper read those of etcd, the workers and the sums by process name.

| Embedded, 8 cores | 0.3.0 | 28ddff68 |
|---|---|---|
| **Cycles/s** | 2,826, 3,190, 2,959 | 2,950, 2,780, 2,943 |
| CPU, total | 2.73, 2.48, 2.66 | 2.64, 2.82, 2.66 |
| Ledger process | 0.23, 0.20, 0.22 | 0.26, 0.28, 0.26 |
| Workers | 2.22, 2.02, 2.16 | 2.10, 2.24, 2.13 |
| Sums | 0.28, 0.26, 0.28 | 0.27, 0.30, 0.27 |
| Compact downloads, % | 81, 81, 80 | 47, 47, 35 |
| Cycle p99, s | 1.69, 0.97, 1.36 | 0.78, 0.95, 0.88 |
| Steal time in the whole run, CPU-s | 14.3, 0.6, 7.5 | 1.2, 5.1, 0.7 |

Release 0.3.0 had more steal time, which may hide a small loss: the runs with the least have 3,190 and 2,943.

| Three nodes, 12 cores | 0.3.0 | 28ddff68 |
|---|---|---|
| **Cycles/s** | 2,654, 2,703, 2,807 | 2,179, 2,257, 2,306 |
| CPU, total | 4.37, 4.26, 4.13 | 5.28, 4.96, 4.91 |
| Ledger processes | 0.50, 0.47, 0.47 | 0.85, 0.78, 0.76 |
| etcd | 0.48, 0.42, 0.41 | 0.74, 0.67, 0.65 |
| Workers | 3.11, 3.07, 2.98 | 3.35, 3.20, 3.17 |
| Sums | 0.29, 0.30, 0.28 | 0.34, 0.32, 0.31 |
| Compact downloads, % | 80, 80, 80 | 16, 25, 27 |
| Check-in p50, ms | 133, 135, 126 | 192, 181, 177 |
| Cycle p99, s | 0.92, 0.84, 0.78 | 0.77, 0.76, 0.76 |
| Steal time in the whole run, CPU-s | 2.7, 2.4, 0.4 | 1.3, 0.3, 0.3 |

## Ablations on three nodes

Each is a temporary copy of 28ddff68 with one changed line. All four also logged each record's type. The control was noisy: its runs and the next row's shared 1.2, 17.2 and 4.1 CPU-s of steal time, and the last two rows' 9.9, 1.1 and 1.3.

| Change | Cycles/s | CPU, total | Ledger processes | Compact downloads, % |
|---|---|---|---|---|
| None | 2,178, 1,852, 1,983 | 5.34, 5.92, 5.80 | 0.87, 1.01, 0.99 | 25, 29, 28 |
| `build_job_record` returns `None` | 2,307, 2,311, 2,227 | 4.60, 4.55, 4.86 | 0.53, 0.52, 0.56 | 31, 39, 13 |
| `BURST_COUNT = 1` | 2,068, 2,193, 2,329 | 5.45, 5.20, 4.95 | 0.91, 0.85, 0.79 | 16, 27, 26 |
| Every `_ROUNDED_SHARES` is 15/16 | 2,222, 2,184, 2,274 | 5.01, 5.25, 4.82 | 0.79, 0.87, 0.76 | 89, 89, 87 |

## Likely causes, in order

1. **Each `JobRecord` is its own append.** `ValidationService.log_jobs` calls `commit_record` for each, outside the batcher that limits a cluster to about 300 operations/s, and the whole batch of check-ins waits for them. A run committed 4,100 to 4,600, against 900 to 1,250 records of uploads. Without them, the ledger's CPU time is near 0.3.0's. The rate rose by 6, 25 and 12% over the control, but its range overlaps the other two ablations', so this may not be the whole loss. Batching them is the first thing to try.
2. **More downloads are float32,** twice the bytes. The [rounding trial](rounding-trial.md) rounds no version in its first stage, and one in four in its second. This may explain the workers' extra 0.13 ms; the ablation's gain is within the noise.
3. **The token bucket** of [large clusters](large-clusters.md) was a guess that the ablation does not confirm.

The first two may be costs of a new installation. Job records are for devices that enter the [census](census.md) and for probes, and fell from about 450 to 280 per second within a run of about 15 versions. A longer run, the share of each kind of job record, and the ablations beside 0.3.0 were not measured.

## The release beside 0.3.0

9d7aaed and 5eef5a3d alternated on one 32-core EPYC VM, with `throughput --duration 5 --concurrency 1000` and each commit's own load generator. No run lost an update. The host was busy: the cores waited for 14, 225 and 120 s in the three rounds of 0.3.0, and for 45, 165 and 31 s in those of 0.4.0. So the first round is the fairest, and the others overstate the gain.

| Cycles/s | 0.3.0 | 0.4.0 | CPU-ms per cycle in the first round |
|---|---|---|---|
| 8 cores | 2,934, 2,199, 2,202 | 3,513, 2,787, 2,961 | 2.69; 2.25 |
| Two connections | Its benchmark lacks the option | 2,458, 1,805, 2,786 | 3.23 |
| Three nodes on 12 cores | 2,696, 1,788, 2,018 | 2,989, 3,220, 3,115 | 4.28; 3.72 |
| 16 cores | 3,938, 3,161, 3,390 | 4,548, 3,381, 4,058 | 3.14; 2.80 |
