# What the fixes of release 0.5.0 cost

**Question.** The fixes add work to check-ins, connections, records and steps. Does the rate of cycles fall?

**Method.** `python -m benchmarks throughput --processes 20 --duration 5 --concurrency 1000 --audit-stride 20`, with `--server-cpus 8`, and with `--server-cpus 12 --nodes 3`. Release 0.4.0 and 47b5f51b ran alternately on an otherwise idle AMD EPYC machine with 32 cores. No run lost an update.

| Cycles/s | 0.4.0 | 47b5f51b |
|---|---|---|
| Embedded | 3,404, 3,937, 4,251, 3,296 | 3,742, 3,865, 3,869, 3,581 |
| Three nodes | 3,144, 3,469, 3,482, 3,364 | 3,501, 3,426, 3,372, 3,538 |

The medians lie within the earlier release's range. An earlier comparison with 7315c649 ran on a contended host, and shows only noise: 1,965 to 2,635 against 1,512 to 2,822 embedded, and 1,168 to 2,577 against 1,288 to 2,697 on three nodes.

Check-ins without jobs, bursts and the gate's paths were not timed. The gate's fixes [slow training](bugs/unlabelled-outage-is-noticed-late.md).

## With the limits on transfers

The same method and machine size, on uncapped links. The burst is `python -m benchmarks burst --nodes 3 --server-cpus 18 --processes 10 --devices 15000`, which kills the leader. No run lost an update.

| | Commit | 0.4.0 | That commit |
|---|---|---|---|
| Embedded, cycles/s | 1ae61f01 | 3,143, 3,670, 3,647 | 3,497, 3,804, 3,538 |
| Three nodes, cycles/s | 1ae61f01 | 3,166, 2,970, 3,426 | 3,189, 3,204, 3,275 |
| Burst p99, s | 1ae61f01 | 7.8, 5.0, 5.1 | 5.0, 5.3, 5.5 |
| The same | b9556f8f | 7.1, 5.6, 5.2, 5.2, 4.7, 5.4 | 6.3, 5.6, 5.4, 5.5, 5.8, 5.4 |

The rates did not change. The burst's median is 3 and 6% longer, within the earlier release's range in both series, so "no slower" is not shown.

## With the tracking of lost jobs

The same method, with ac5e3852. Three nodes ran 3,057, 2,864 and 3,227 cycles/s, against 0.4.0's 3,004, 3,185 and 3,099. The embedded node's rate was cut from the output; it acknowledged 25,822, 26,659 and 25,623 updates per run, against 22,779, 26,620 and 25,406. No run lost an update, and the medians lie within 0.4.0's ranges.

## Beside Flower

The same method with `make benchmark-throughput`, which measures Flower 1.42 on the same eight cores after each run. No run lost an update.

| One value per run | 0.4.0 | 209b77d1 |
|---|---|---|
| Cycles/s | 3,689, 3,626, 2,786, 3,523 | 3,316, 3,007, 3,229, 3,134 |
| Flower | 627, 595, 607, 672 | 621, 626, 635, 612 |
| CPU-ms per cycle | 2.15, 2.18, 2.73, 2.24 | 2.37, 2.60, 2.44, 2.51 |
| Of which in the ledger process | 0.16, 0.16, 0.23, 0.16 | 0.19, 0.21, 0.20, 0.21 |
| Seconds that the cores waited for the host | 0.2, 0.4, 13.3, 0.5 | 0.8, 3.2, 0.5, 1.3 |

**The median is 11% lower.** It lies within 0.4.0's range only because of that release's run on a busy host. A second series, with the release's code, had a busier host:

| One value per run | 0.4.0 | e3f946a0 |
|---|---|---|
| Cycles/s | 3,782, 3,080, 3,172, 3,784 | 3,455, 2,989, 3,709, 2,770 |
| Flower | 716, 534, 709, 540 | 627, 615, 660, 600 |
| Median over Flower's median | 5.6 | 5.2 |
| CPU-ms per cycle | 2.09, 2.47, 2.46, 2.09 | 2.28, 2.62, 2.13, 2.74 |
| Of which in the ledger process | 0.15, 0.20, 0.19, 0.15 | 0.18, 0.23, 0.17, 0.24 |
| Seconds that the cores waited for the host | 0.2, 20.5, 3.6, 0.5 | 0.2, 12.3, 0.1, 14.5 |

Its median is 7% lower, and the runs that waited under a second are 2 and 9% lower. The cause was not examined.

## On three machines

On one machine the nodes share their cores with the load, and have no links to fill. The limits on transfers act on full links, so these questions need separate machines.

1. How long do 15,000 uploads at once take when etcd's leader is killed, with the load generator and with the Python client? This needs three nodes of eight cores, and six such load machines, because [fewer were saturated](separate-machines-0.4.0.md#the-outage-and-its-burst).
2. What is the p99 of an upload at 400 cycles/s with one of three nodes down, without and with packet loss? This needs three nodes of four cores and a load machine.

Both releases alternate on the same machines, at least three times each, and each run has a new installation.

The new code is 209b77d1, and each release had its own load generator and client. The machines are AMD EPYC virtual machines whose traffic passes tunnels that use their cores. Their speeds vary between runs, and by up to a factor of 2 between machines. Steal time is the share of the cores that the host withheld, on the worse of the two surviving nodes.

### 400 cycles/s with one node down

After `load --rate 400 --duration 20` as a warm-up, the third node was killed, and 16 s later `load --rate 400 --duration 40` was timed. The packet loss is between the nodes, each way, with `deploy/peer-routes.sh`. 0.4.0 ran first in each pair.

| One value per run | 0.4.0 | 209b77d1 |
|---|---|---|
| **Upload p99, ms** | 184, 97, 87 | 144, 87, 114 |
| p50 | 54, 36, 41 | 47, 35, 44 |
| Steal, % | 6, 1, 6 | 4, 2, 3 |
| **With 0.5% loss: p99** | 118, 105, 184 | **169, 438, 264** |
| p50 | 43, 43, 64 | 56, 138, 77 |
| Steal, % | 3, 6, 10 | 5, 18, 8 |

Without loss the releases do not differ. **With loss the new code was slower in every pair.** Steal time may explain the second pair, but hardly the others. The cause was not examined.

All runs carried 398 to 403 cycles/s, and every acknowledged update had a final receipt as applied. In ten runs the ledger's count equalled the acknowledgements, and the last versions replayed. In the other two (438 and 184 ms with loss), the script replaced the installation before the replay had ended.

### The burst

`load-burst --devices 15000` ran with seven processes on each load machine, and etcd's leader was killed after 1 s. 0.4.0 ran first in the first four pairs. After those, one node was replaced, because its host had begun to withhold most of its cores. An asterisk marks a run whose killed leader was also the publisher.

| One value per run | 0.4.0 | 209b77d1 |
|---|---|---|
| **p99, s** | 8.2\*, 8.8\*, 6.8, 28.9\*, 6.1, 6.6\* | 11.2\*, **26.7**\*, 7.4, 22.3, 6.9\*, 6.4 |
| p50 | 5.6, 5.9, 4.3, 20.0, 3.9, 4.0 | 7.1, 4.2, 4.5, 14.0, 4.4, 4.1 |
| Slowest | 8.3, 11.3, 7.1, 29.8, 6.4, 6.8 | 14.0, 31.3, 7.5, 25.1, 13.0, 6.6 |
| Steal, % | 5, 16, 5, 61, 8, 3 | 21, 7, 10, 60, 11, 4 |

Steal time does not explain the run of 26.7 s. In it, the new publisher's writes of its own copy got no answer for about 10 s, so with one node dead no second copy could be stored. Whether the machine's disk stalled or the node did is unknown. It did not recur in the two pairs that were added for that reason.

All 15,000 uploads of every run had a final receipt as applied. Ten runs were replayed whole. In the two slowest, the script replaced the installation before the replay had ended.

`benchmarks.remote_outage` with its defaults sent the burst from the Python client, and the leader was killed after 2 s. The new code ran first in each pair. An earlier run of 0.4.0 on the slow node was stopped without a result.

| One value per run | 0.4.0 | 209b77d1 |
|---|---|---|
| **p99, s** | 10.8, 8.0\*, 10.0 | **19.0\*, 13.9, 11.8** |
| p50 | 7.7, 6.2, 5.9 | 8.1, 6.3, 5.9 |
| p90 | 10.1, 7.6, 8.1 | 11.1, 8.5, 7.7 |
| Slowest | 11.7, 11.1, 11.7 | **30.9, 25.6, 22.1** |
| Steal, % | 10, 3, 2 | 6, 5, 3 |
| The served loss over its earlier minimum | 1.000, **1.255**, 1.000 | 1.003, 1.001, 1.007 |

**The last few percent of the uploads take longer in every pair.** The cause was not examined. 0.4.0 failed the benchmark's check once, by serving a worse model at the start of the outage. Each of the 129,000 to 133,000 acknowledged updates of a run had one outcome in the export, the ledger's count agreed, and the last 22 to 97 versions replayed.

## Simulations

Both releases ran on one idle machine, because another processor gives other curves. That is why 0.4.0's figures here can differ from its published ones, which also came from development builds. Nothing was tuned on these runs.

### Speed-up over FedBuff

The first six tasks are `python -m benchmarks.policy scale_unseen --seed-count 2`, and the others are the four with weakly tuned baselines. Each cell has seeds 1 and 2. A peak is the served loss over its earlier minimum.

| Task | Devices report | 0.4.0 | 0cce32a2 | Peak, 0.4.0 | Peak, 0cce32a2 |
|---|---|---|---|---|---|
| `theft` | Validation | 2.50, 2.55 | 2.14, 2.00 | 1.02, 1.00 | 1.00, 1.00 |
| `load_signature` | Validation | 2.14, 2.07 | 2.07, 2.26 | 1.00, 1.00 | 1.00, 1.00 |
| `meter_anomaly`, with a regional outage | Losses | 3.16, 2.93 | 1.79, **0.89** | 1.01, 1.01 | 1.00, 1.01 |
| `feeder_voltage` | Losses | 4.83, 3.58 | 3.31, 3.36 | **1.08**, 1.04 | **1.08, 1.05** |
| `battery_survival` | Nothing | 1.71, 1.16 | 1.02, **0.80** | 1.00, 1.01 | 1.00, 1.00 |
| `solar_quantiles` | Nothing | 3.75, 3.16 | 1.14, 1.48 | 1.00, 1.00 | 1.00, 1.00 |
| **Geometric mean** | | **2.63** | **1.68** | | |
| Without `feeder_voltage` and `solar_quantiles`, which led to fixes | | 2.18 | 1.50 | | |
| All six, to the target of hour 3 | | 2.41 | 1.47 | | |
| `appliance_disaggregation` | Validation | 10.00, 13.33 | 8.42, 11.43 | 1.00, 1.00 | 1.00, 1.00 |
| `bearing_fault` | Nothing | 4.52, 4.48 | 4.00, 4.67 | 1.03, **1.08** | **1.07, 1.08** |
| `keyword_spotting` | Validation | 2.09, 1.60 | 2.09, 1.71 | 1.03, 1.01 | 1.01, 1.02 |
| `load_autoencoder` | Losses | 3.43, 3.22 | 3.24, 2.98 | 1.00, 1.00 | 1.00, 1.00 |
| **Geometric mean** | | **4.21** | **3.97** | | |

**The four tasks hid most of the cost.** The fixes were priced on them, where they cost 6%; on the six they cost 36%. Which fix costs what was not examined, so that nothing is tuned on the six. Three of them also served to [measure outages](served-model-limits.md) and [stalls](withheld-model-limits.md) under other conditions.

A second series ran 209b77d1 and the release's code, 74c24179. **The latter repeated every cell of 0cce32a2,** and so did its runs with faulty firmware below. The cost precedes the last fixes: 209b77d1 gave 1.69 on the six and 4.16 on the four, and the same rise of 24%. It differed only where devices validate: `theft` 1.97, 2.40; `appliance_disaggregation` 9.41, 12.31; `keyword_spotting` 2.09, 2.07. On another machine, that commit gave 3.72 on the four, and 2.35 for `theft` with seed 1.

In that series, `development --reporting loss --seed-count 1` gave both commits 0.88 on the 21 small cold cases, and 0.67 on the 14 pretrained ones. 0.4.0's published 0.88 and 0.61 were not repeated.

### The gate

| | 0.4.0 | 0cce32a2 |
|---|---|---|
| `benchmarks.validation faults --hours 5`: highest peak of 40 runs without a fault | 1.007 | 1.016 |
| Of 40 with `wrong_decay` | 1.018 | **1.243**; the others under 1.04 |
| Of 40 with `wrong_sign` | **1.341, 1.092**, 1.043 | 1.043 |
| `benchmarks.outages --faults region,random --seeds 31,32 --device-count 200`: of 20 regional outages | 1.005 | 1.001 |
| Of 20 random ones | **1.057** | 1.035 |
| `benchmarks.validation delay --no-deadlines`: time to a loss over that without a gate, with validation; worst | 1.22; 2.6 | 1.29; 1.8 |
| With probes and losses | 1.47; 3.2 | 1.43; 2.3 |
| Minutes to the first served gain in each fleet, with validation | 36, 15, 12, 18 | 45, 21, 24, **102** |
| With probes and losses | 66, 39, 57, 96 | 66, 42, 57, 102 |

The rise of 24% was `dynamics-3` with seed 21, where a seventh of the devices report losses. Those of 0.4.0 were `hazard-3` without reports, and `experts-1` with a seventh.

**The mean delays flatter the new code.** In `convolution-correlated`, its run without a gate had not improved by the first of three targets, so that target was omitted. It was 0.4.0's worst. Without it, 0.4.0's means are 1.14 and 1.37.

### A meter's bytes per month

These ran on one shared core with `python -m benchmarks.scheduling.month`. 0.4.0's are the [published runs](meter-bytes.md#the-budget), and were not repeated. The drift adds two hours on days 7, 14, 21 and 28; the days of 0.4.0's were not recorded.

| Mean MB; busiest meter; final loss | 0.4.0 | 209b77d1 | e3f946a0 |
|---|---|---|---|
| 6,000 meters | 5.05; 9.6; 0.00185 | 5.68; 10.5; 0.00188 | 4.74; 9.4; 0.00183 |
| `seed=1` | 5.70; 11.4; 0.00181 | 5.03; 9.5; 0.00185 | 5.92; 11.4; 0.00181 |
| A weekly drift | 6.86; 11.8; 0.00282 | 7.97; 14.1; 0.00243 | 7.10; 12.6; 0.00269 |
| `--device-count 18000` | 5.30; 10.4; 0.00177 | 5.33; 10.4; 0.00182 | Stopped for time |

The seeds differ as much as the commits, so the manual gives the range of both columns. Both runs with a drift used more than that of 0.4.0. Without a drift, the served version stayed the same for up to 6 to 13 days of a run.
