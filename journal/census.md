# A census of the fleet

## Problem

Every check of the served model took the devices that report now for the fleet. While a region with its own data was offline, the others' evidence rightly said that a model which forgets the region is better for them. The served loss on the fleet rose by up to 14.7 times.

A prototype held the served model while overdue devices differed from the rest, by Hotelling's test on 32-value sketches of their updates. It read every check-in and had no end to a hold. The product logs no check-ins, replays every decision bit for bit, and runs on any time scale.

## Design

| Part | Choice |
|---|---|
| Panel | Devices whose key hash ends in `level` zero bits; at most 4,096 rows of 170 bytes |
| Sketch | Count sketches of an update's values and of the square roots of their magnitudes, each 32 × int8, for at most 256 panel updates per version |
| Signature | The moving average of a device's sketches, less the fleet's recent mean |
| Clusters | k-means, for each of the two views, on the signatures of the devices that are not overdue, once per half turnover of the panel. Eight sets of labels are kept, at geometric ages |
| Contact | An update, or a logged check-in of a panel device that must wait |
| Test | In windows of doubling length, contacts against missed contacts. A subset scan looks for a union of clusters with under 0.4 times the others' share of contacts |
| End | The share is back above 0.6, or 24 hours have passed and the group leaves the panel |

## Options

**Where the sketches are computed.** On the upload path, each worker would need the panel's level, every header would grow, and `verify` would need a second check. The holders' totals are integers that the whole summation pipeline only adds. So each sketch gets a slot at the end of the totals, which only the holder of that update fills. Hedged calls, the sum tree and the child processes needed no change, and replay compares the sketches as it does a digest.

**Uploads or check-ins as the sign of life.** I first used uploads alone, since they are in the ledger already. That detects an outage within 3 to 18 minutes in fleets of 300 to 5,000. (The simulator also holds back each device's last upload before an outage, so these times are low by up to one check-in interval.) But the policy lowers the job rate to about 0.25 per second, at which one of 120,000 devices has a job every four days. Admitting panel devices more often was rejected by arithmetic: they would spend several times the fleet's traffic, and a data cap would defeat it. A panel device that must wait is now logged in the background, at most once per 4,096 of the fleet's jobs.

**Hotelling's test or clusters.** The table gives the share of the variance of "is in the region" that each explains, as the mean over 12 recorded runs.

| Signature window | Linear (Hotelling) | k-means | k-means, whitened |
|---|---|---|---|
| 4 updates | 0.51 | 0.46 | 0.35 |
| 8 updates | 0.52 | 0.48 | 0.35 |
| 16 updates | 0.53 | 0.48 | 0.35 |

The window of the fleet's mean (16, 64 or 256) changed these by at most 0.02. Clusters lose a little, most in fleets of 60. They won because a set of labels takes 1 byte per device instead of 32, needs no matrix factorization, and names the absent devices, which the timeout must remove.

**Directions or magnitudes.** The first design had only directions, as the prototype. On unseen tasks it noticed no outage of an embedding model, whose loss then rose by up to 32%. A group's mean gradient vanishes once the model fits its data, but which values its updates touch does not. The same measure as above, one run each:

| Task, devices | Direction | Root of magnitudes | Both in one clustering |
|---|---|---|---|
| `embedding-2`, 300 | 0.02 | 0.79 | 0.54 |
| `embedding-1`, 300 | 0.01 | 0.49 | 0.27 |
| Autoencoder, 300 | 0.40 | 0.99 | 0.97 |
| Forecaster, 300 | 0.55 | 0.98 | 0.94 |
| Forecaster, 60 | 0.08 | 0.53 | 0.43 |
| `mlp-2`, 300 | 0.53 | 0.01 | 0.44 |

Neither view suffices, and a joint clustering dilutes the better one, so each has its own. The two failed runs then peaked at 1.000. The census explains only part of their rise, though: with a random outage instead, and so without a hold, they rose by 17 and 18%, probably through overfitting, as they have no validation. The embedding tasks thereby became design tasks, and the evaluation was repeated with new seeds.

**What counts as missing.** "Overdue by two gaps" needs two gaps, which is a day in a large fleet. Counting each due time that passes gives evidence from the first minute, at the rate of the panel's contacts. Comparing a group with the others, not with its own past, makes a random outage, a pause and a lower job rate invisible.

**Blocks.** A device that has just gone offline has an older signature than the others, so after a drift the offline devices form a cluster of their own. Each label therefore also has the quarter of its gap that the device was in, and expected counts are computed within those blocks.

## Wrong guesses

- A device that had uploaded once was expected again after the median gap. A region that checks in every two hours then looked absent from minute 10 of a cold start. Such a device is now due after three times the 95th percentile of the known gaps.
- I expected the size of a group's signature to tell harmless outages from harmful ones, so that gains could be served during the former. It does not. In 21 ungated runs, regions at distances of 0.16 and 0.21 from the others raised the loss 2.2 and 3.5 times, while those at 0.48, 0.61 and 0.79 raised it by at most 2%.

## Gains during an outage

In the 8 of those 21 runs in which the outage did harm, the best of all versions during it was at most 2% better than the one at its start. In the other 13, the hold delays a gain of 4 to 20%, and once of 68%. Nothing that the coordinator receives separates the two: the absent devices' loss at a new point depends on a curvature that only they can measure. Earlier attempts to remember their updates failed for that reason.

So training continues, and its gains are served after the group's return. An evaluation hook with rows of the whole fleet is evidence about absent devices, and keeps serving during an outage.

Serving the new weights only to the devices that are online would be safe for each device, since an offline one downloads nothing. It needs two served models, and was not built.

### Rules with more knowledge than the coordinator has

`python -m experiments.outage_gains 1 TASK...` runs without the hold, and maps each half hour's served weights to others. The figures are the lowest and highest loss of the whole fleet during six hours, over that at the outage's start (200 devices, one seed, `fedpace-3`'s training).

| Task | Serve all | If the region's exact slope predicts a gain | A quarter of the step | Only values that the region hardly updates |
|---|---|---|---|---|
| `linear-1` | 0.51, 1.00 | 0.51, 1.00 | 0.81, 1.00 | 1.00, 6.92 |
| `mlp-1` | 0.83, 1.00 | 0.83, 1.00 | 0.95, 1.00 | 1.00, 1.06 |
| Forecaster | 0.96, 2.06 | 0.96, 2.06 | 0.98, 1.02 | 0.97, 2.26 |
| Autoencoder | 0.95, 2.43 | 0.95, 2.43 | 0.97, 1.12 | 1.00, 3.08 |
| Fashion-MNIST | 1.00, 5.88 | 1.00, 4.58 | 0.97, 1.02 | 0.96, 1.02 |

`mlp-2` and `mlp-4` resemble `mlp-1`, and the two embedding tasks did not change. Even the exact slope admits nearly all of the harm, so no sketch of it can bound that. A fixed fraction of the step is the only promising rule, but nothing limits the step's length: a quarter already exceeds 5% on one task. None was built.

Two later rules serve the fraction of the step that a quadratic model of the region's loss favours. These runs have `fedpace-4`'s training.

| Task | Serve all | Its exact curvature | The variance of its last updates' slopes, scaled by the present classes' curvature |
|---|---|---|---|
| `linear-1` | 0.65, 1.00 | 0.65, 1.00 | 0.65, 1.00 |
| `mlp-1` | 0.71, 1.00 | 0.71, 1.00 | 0.71, 1.00 |
| Forecaster | 0.98, 2.59 | 0.98, 1.00 | 0.98, 1.73 |
| Autoencoder | 0.95, 2.12 | 0.90, 1.00 | 0.95, 2.12 |
| Fashion-MNIST | 1.00, 2.79 | 0.99, 1.00 | 0.99, 1.00 |

So the curvature decides, and whole updates do not reveal it. `tests/serving/test_undecidable.py` has two fleets with identical updates whose regions differ only in it.

### Nightly and permanent outages, with controls

`python -m benchmarks.outages --faults nightly,retired,two_days --device-count 100`, and again with `--set coordinator.validation.absence_timeout_seconds=0`. One seed each (31 with validation, 32 without), on design tasks and `fedpace-3`'s training. The nights are hours 2 to 12 and 26 to 36.

| Task, seed | Loss at hours 2, 26 and 48 | Without the hold | Without an outage | Peak ratio with and without the hold |
|---|---|---|---|---|
| `linear-1`, 32 (× 0.001) | 2.26, 0.255, 0.245 | 2.26, 0.248, 0.244 | 1.64, 0.246, 0.240 | 1.006, 1.003 |
| `mlp-1`, 31 (never held) | 0.944, 0.627, 0.605 | 0.944, 0.626, 0.605 | 1.042, 0.645, 0.622 | 1.007, 1.003 |
| Forecaster, 31 (× 0.01) | 4.91, 3.76, 3.76 | 4.91, 3.79, 3.85 | 5.51, 3.95, 3.95 | 1.000, 2.88 |
| Autoencoder, 32 (× 0.01) | 4.19, 0.874, 0.874 | 4.19, 0.894, 0.813 | 3.63, 0.772, 0.680 | 1.000, 1.88 |

The first day recovers the night's gains. The autoencoder served nothing on the second, and ended 7.5% above the run without a hold and 29% above that without an outage.

A region that leaves for good at hour 2 held three of the four models for 24 hours. Ten hours later, the first class's loss had fallen by 44 to 87%, to that of the run without a hold or below. The loss that still includes the retired region rose 7.3 times for the forecaster, and 1.3 times for the autoencoder.

## Biased subsets

Every clustering tested whether the validators have their share of each cluster, and one score above 4 replaced them by probes. So did a clustering with under 30 of them, as during an outage of most devices. The scores now enter a CUSUM with the reference 3 and the alarm at 12, and the verdict lasts until the sum is 0. A new subset must pass one test, and a clustering with under 20 members is ignored.

`python -m experiments.coverage_alarms 200 6` uses synthetic fleets of 200 and 600 devices, with a clustering every ten minutes. Seeds 100 to 115 chose the constants.

| Subset | One clustering | CUSUM |
|---|---|---|
| Random; 24 runs of 48 hours, 6,912 clusterings | An alarm in 23 runs, 0.6 to 2.8% of the time | None |
| A region of 30% loses all of its members; 12 runs | All, after a median of 2 clusterings | All, after 4 |
| It loses three quarters of them; 12 runs of 12 hours | All, after 3 to 6, but only about half of the time from then on | 8 runs, after 6, and from then on always |

My first constants, 2 and 12, gave false alarms in 2 of 48 design runs: successive clusterings share their signatures, so their scores are correlated. With 2 and 24, a biased subset took 5 to 6 clusterings. The test of whether slow devices are alike still uses one clustering.

## Small regions

These are the highest absence scores in six hours, over 20 synthetic fleets each. The alarm is at 10.

| Offline | A region | Random devices |
|---|---|---|
| 5 of 15 | 0 to 8.4 | 0 to 4.2 |
| 5 of 30 | 9.5 to 11.9 | 0 to 4.2 |
| 5 of 100 | 13.5 to 17.4 | 0.2 to 3.8 |

So five clearly distinct devices suffice from about 30 on. Among 15, a threshold of 5 would notice only 8 of 20 outages, and it was not lowered.

## Results

`python -m benchmarks.outages --faults region,random --device-count 200`: ten tasks and four seeds that the design did not use, under the defaults, half of them without validation. The outage lasts from hour 3 to hour 9.

| Outage | Runs | Held | Served loss over 1.05 times its earlier minimum | Worst |
|---|---|---|---|---|
| A region with its own fifth of the data | 40 | 35, from 10 to 70 minutes after its start | 0 | 1.002 |
| A random 30% | 40 | 0 | 1 | 1.075 |

No control without the hold was run on these tasks, and on several of them the outage is probably harmless. One regional run (`convolutional-4`, no validation) served no gain in 12 hours.

These were measured before the second view was added:

| Run | Result |
|---|---|
| The three built-in tasks, 300 devices, 6 runs; without a gate they rise 2.2 to 6 times | At most 1.007 |
| A region offline for 10 hours of each day, 48 hours, 4 runs | At most 1.026; gains were served after the first night. Training recovered within 2 to 8 hours, so it is not restored after an outage |
| 120,000 devices, outages at hours 3 and 32 | Held after 12 and 29 minutes; no hold for a random 30% |
| `python -m benchmarks outage`: three nodes, 20,000 devices, the publisher killed during the outage, then a burst of 15,000 | The served loss never rose; all 95,000 updates were resolved and 1,364 versions verified |

On one core, a sketch of 50,000 values takes 0.15 ms. With a full panel, a search for an absence takes 6 ms and a clustering 21 ms, whatever the size of the fleet.
