# Unseen problems at scale

The policy's designer has seen or tuned on most of the scale suite, so a final figure needs other problems. `scale_unseen` has six. Their author, a model, had not read the policy, and ran only FedBuff and central Adam on them. This entry describes no problem, so that a policy's designer may read it.

## Local training

Each local rate is the best of a half-decade grid in 100 rounds of plain federated averaging, as in the small suite.

One assignment of local optimizers was changed. With its first optimizer, one problem held a loss of 1.668 after six trials, where 1,000 central steps reach 1.339. No user would keep that, so it exchanged optimizers with a second problem. After six trials the first then held 1.329, and the second 0.057 instead of 0.029. Both searches started again.

## Baselines

The search ran on seed 0. It was followed by moves of two grid steps, by small staleness bounds, by the other server optimizer at the best options, and by every neighbour of the best trial until none was better.

| Problem | Trials | Held loss after 46 trials | At the end | Loss reduction from hour 6 to 8, seeds 1 to 3 |
|---|---|---|---|---|
| `meter_anomaly` | 94 | 0.4053 | 0.4053 | 1.6 to 1.9% |
| `feeder_voltage` | 107 | 0.0349 | 0.0313 | 4.2 to 5.8% |
| `theft` | 104 | 0.0354 | 0.0324 | 4.6 to 7.0% |
| `load_signature` | 117 | 0.0770 | 0.0763 | 3.8 to 6.0% |
| `battery_survival` | 80 | 1.3226 | 1.3226 | 0.2 to 0.7% |
| `solar_quantiles` | 148 | 0.1258 | 0.1207 | 1.4 to 2.6% |

- 46 trials left up to 10% of the loss, so the 20 to 30 trials of the other parts may leave as much.
- The search gave server SGD one trial in eight even where it led. Now the leading optimizer gets seven.
- The grids of `averaging_fraction` and `second_moment_decay` were widened, because an optimum was at an edge. Neither moved.
- The curve of `battery_survival` is flat, so its speed-up is the most sensitive to noise.

## Buffers below 4 were a wrong turn

Two optima were at the smallest `buffer_size`, 4, so the grid was extended to 1. `theft` got worse (0.0332 at 2). `feeder_voltage` improved in the replica, but not in the simulator, which decides the score:

| `buffer_size` | Replica, seed 0 | Simulator, seed 0 | Simulator, seeds 1 to 3 |
|---|---|---|---|
| 1 | 0.0306 | 0.0322 | 0.0381, 0.0351, 0.0353 |
| 2 | 0.0307 | 0.0313 | |
| 4 | 0.0313 | 0.0314 | 0.0355, 0.0334, 0.0317 |
| 8 | 0.0314 | 0.0312 | |

The cause of the difference was not examined. The grid ends at 4 again, and the trials below it were deleted, since the best trial becomes the baseline.

## The first run of the policy

`fedpace-4` ran once, at 30511f1e, after a second search for another design had found none. The geometric mean is **2.19**, against 2.75 on the cases that it was tuned on. Job counts agree within 0.1%. Each cell has seeds 1 and 2.

| Problem | Devices report | Speed-up, hour 3 | Hour 6 | Final loss | Worst class | Peak / earlier minimum |
|---|---|---|---|---|---|---|
| `theft` | Validation | 2.46, 2.31 | 2.93, 1.94 | 0.83, 0.83 | 0.93, 0.90 | 1.00, 1.00 |
| `load_signature` | Validation | 2.22, 1.94 | 2.18, 1.94 | 0.84, 0.82 | 0.92, 0.89 | 1.00, 1.00 |
| `meter_anomaly` | Losses | 3.16, 3.00 | 3.00, 2.73 | 0.98, 0.99 | 0.95, 0.95 | 1.01, 1.01 |
| `feeder_voltage` | Losses | 3.16, 2.46 | 3.41, 3.26 | 0.52, 0.70 | 0.47, 0.71 | **1.09**, 1.01 |
| `battery_survival` | Nothing | 1.46, 1.54 | 1.05, 1.55 | 1.00, 0.99 | 1.01, 0.99 | 1.00, 1.00 |
| `solar_quantiles` | Nothing | **0.79**, 1.04 | 1.64, 2.05 | 0.93, 0.93 | 0.89, 0.89 | 1.00, 1.00 |

The two fleets that report nothing are the slowest. The rise of 9% was not examined, so that the problems stay unseen.

The four tasks with weakly tuned baselines gave 11.4, 3.7, 1.6 and 3.9 on the same commit, a mean of 4.04. Their served loss rose by 6% in the outage, and by 10% under local Adam without reports.

## The release's runs

The gate changed afterwards, and one of its fixes was diagnosed on `feeder_voltage`. The next run, at 5eef5a3d, gave **1.30**, because `solar_quantiles` with seed 1 served nothing in eight hours.

| Problem | Speed-up, hour 6 | Final loss | Worst class | Peak / earlier minimum |
|---|---|---|---|---|
| `theft` | 1.97, 2.40 | 0.88, 0.82 | 0.94, 0.93 | 1.00, 1.00 |
| `load_signature` | 2.03, 2.35 | 0.83, 0.81 | 0.87, 0.87 | 1.00, 1.00 |
| `meter_anomaly` | 2.79, 3.00 | 0.99, 0.98 | 0.95, 0.96 | 1.02, 1.01 |
| `feeder_voltage` | 3.22, 2.77 | 0.59, 0.62 | 0.55, 0.62 | 1.048, 1.02 |
| `battery_survival` | 1.12, 1.16 | 1.00, 0.99 | 1.00, 0.98 | 1.00, 1.01 |
| `solar_quantiles` | **0.01**, 1.24 | **2.76**, 0.93 | **4.48**, 0.89 | 1.00, 1.00 |
| The same with the fix below | 3.75, 3.66 | 0.93, 0.93 | 0.89, 0.89 | 1.00, 1.00 |

Every trial showed a gain of 3.5 to 7 standard errors. But a quarter to a third of the middle arm had far more favourable cosines than the rest, which the gate took for faulty firmware. Without losses, a suspect cluster cancels the others' gain, so no sample could be accepted. The first guess, the newly widened search for a cluster's members, was wrong: the trials ended the same without it.

The served arm had no member in the four trials that were traced. Faulty devices are randomized over the arms, and differ most at the served weights. So a cluster is no longer suspect if its absence from the served arm has a chance under 2%, and the others gain significantly. One rule was tried, with one pair of constants. With it, `battery_survival` is unchanged, and 120 runs of `benchmarks.validation faults --hours 5` have the same single rise of 8.1%. The four problems with validation or losses, which that rule does not reach, were not repeated.

The geometric mean is then **2.36. It is no longer a held-out figure:** two of the six problems led to fixes. The other four give 1.99, against 2.06 in the first run.

The four tasks with weakly tuned baselines gave 10.0, 4.2, 1.4 and 3.5 at 5eef5a3d, a mean of 3.78. The served loss rose by 9% under local Adam without reports, and otherwise by at most 2%.
