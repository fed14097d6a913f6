# Job deadlines

## Problem

A study of the 0.1.0 policy found that even zero staleness gives only 3.9×, and that central training needs minutes' worth of the fleet's samples. On the built-in tasks, the limit is the 20 to 60 minutes of a slow job. A prototype with a fixed deadline of 60 s and at least 4 of 64 samples gained 3.8×, or 2.4× with a tenth of each job fixed, and 0.8 to 1.0× where speed is independent of data. It left two risks unmeasured: radio windows, and privacy.

Speed-ups below are against the same policy without deadlines, with 2,000 devices, a tenth of each job fixed, and one seed. **One case on one seed varies by about 30%**: on `mlp-3`, a deadline that cut almost no job still scored 0.71, because its loss ended 1.5% higher on a plateau.

## The rule

A fixed number of seconds would be wrong for a fleet on another time scale. Two relative rules were considered:

| Rule | Result |
|---|---|
| A share of the whole job's duration, estimated as delay / work fraction | Cannot tell computation from waiting. A device behind a radio window looks slower each time that it is cut. Not built |
| A share of the observed slow delay | Chosen. It has a fixed point, since the minimum sample count and any waiting put a floor under the delay, and it rises by itself where cutting does not help |

With the 0.1.0 policy, and updates multiplied by work fraction^-1/2:

| Share; minimum samples | AE correlated | AE all slow | AE independent | Forecaster correlated | Forecaster independent |
|---|---|---|---|---|---|
| 0.3; 16 | 2.11 | 2.05 | 0.77 | 1.38 | 0.91 |
| 0.3; 16; exponent -1 | 2.09 | 2.03 | 0.77 | 1.15 | 0.83 |
| 0.7; 16 | 2.14 | 1.90 | 0.92 | 1.28 | 1.09 |
| 0.3; 8 | 3.09 | 3.06 | 0.86 | 1.81 | 0.70 |

Once the slow devices are at the minimum, a shorter deadline only cuts the middling ones. The share is therefore 0.6. The minimum decides the gain: with 16 of 64 samples and a tenth fixed, a job takes at least 32.5% of its time, so no policy can gain more than 3.1×.

## Most tasks are limited by samples, not by time

The expectation that deadlines help wherever slow devices hold their own data was wrong. With the new policy:

| Updates that must arrive within a deadline | `mlp-3`, own fleet | `mlp-3` correlated | `mlp-1` correlated | AE correlated |
|---|---|---|---|---|
| 100 | 0.89 | 0.71 | 0.85 | 2.39 |
| 4 × the noise scale, at most 1,024 | 0.66 | 0.90 | 0.69 | 2.29 |
| 8 × the noise scale, at most 4,096 (chosen) | 0.71 | 0.92 | 1.01 | 2.16 |

The autoencoder's noise scale is 11 to 60 in its first two hours; that of the perceptrons is above 256. The last rule gives them deadlines of 1,100 to 1,500 s, which cut little, and leaves the autoencoder's at 400 s. The differences between the rows are within the noise, so the choice rests on that argument. `linear-1` and `recurrent-2` in `all_slow` scored 1.10 and 1.00.

## The minimum sample count

A first layer's gradient is a weighted sum of its inputs. `experiments/sample_recovery.py` correlates each column of the autoencoder's first-layer update with the days of 100 Swiss households (ResidentialEnergyConsumption, by Hopf, Weigert, Weinig and Staake):

| Samples | 1 | 4 | 8 | 12 | 16 | 24 |
|---|---|---|---|---|---|---|
| Used days with a correlation above 0.95 | 100% | 99% | 77% | 45% | 30% | 18% |
| Other days of the same household | 1% | 3% | 6% | 6% | 6% | 6% |

A minimum of 8 would reach 2.5× on the autoencoder, and shows three days in four. The default is 16, which misses that target. The node does not refuse a smaller job: by then it has been sent.

## The simulator

A job's end used to be computed ahead, with every slot. It now depends on the deadline and the encodings, so running jobs are in a heap and a device's plan is computed only when it is admitted. With the levers off, FedBuff on `outage` gives the same digest as before.

An incomplete minibatch's step is scaled by its rows, so an update's expected size is proportional to its work. The prototype took a full step on four rows.

## The final measurement

At commit a8667dc, seed 1; the held-out cases were run once.

| Cases | Speed-up | Worst | Over 10% slower |
|---|---|---|---|
| Autoencoder, `correlated` and `all_slow` | 2.44 and 1.82 | | |
| Forecaster | 0.97 and 2.03 | | |
| Fashion-MNIST | 2.86 and 1.82 | | |
| Held-out, `correlated` and `all_slow` | 1.055 | 0.45 | 6 of 40 |
| Held-out, own fleets and `radio_window` | 0.987 | 0.53 | 7 of 40 |
| Held-out, compact transfers instead of deadlines | 0.978 | 0.51 | 4 of 20 |

Rounding to 16 bits has as many slow outliers as deadlines do, which suggests that most are noise. No run with more seeds has confirmed that. The gain of the built-in tasks does not carry over: by the rule above, noisy tasks keep almost whole jobs, and a job of at most 16 samples cannot be cut at all.

## The rules in release 0.4.0

A model cannot improve faster than its slow devices report. The *round trip* is the 90th percentile
of the recent delays from a version to the arrival of its updates. The default policy's deadline is
the longest of:

- 0.6 round trips. A delay that shorter training does not remove, such as a radio window, thus
  raises the deadline instead of cutting work in vain.
- The time in which eight times the *noise scale* of updates arrive, from 100 to 4,096. The noise
  scale is the number of updates whose mean is half noise. A small fleet or a noisy task is limited
  by its data, and keeps whole jobs.
- 1/64 of the time since the start or the last drift. A settled model gets whole jobs, which give
  the most samples per byte.

A pause, downtime, a late launch or an outage of the whole fleet is subtracted from the delays that
span it. A gap of up to `admitted_delay_seconds` counts, as a radio window, if it recurs.
Updates later than both that option and three round trips are a burst, and are measured only if they
keep arriving for as long as the option. Uploads that `max_staleness` refuses slow the pace.

Until the first update, the deadline is 120 s. A device uploads what it has trained, and reports its
share of the usual job. A late update is accepted like any other.

## Samples that an update shows

An update from few samples shows those samples. In the first layer of the built-in autoencoder's
update on 100 Swiss households (ResidentialEnergyConsumption, by Hopf, Weigert, Weinig and Staake), this
share of the days has a weight column that correlates with it above 0.95, with no attack at all
([`experiments/sample_recovery.py`](../experiments/sample_recovery.py)):

| Samples in the job | 1 | 4 | 8 | 12 | **16** | 24 | Days that the job did not use |
|---|---|---|---|---|---|---|---|
| Days that can be read off | 100% | 99% | 77% | 45% | **30%** | 18% | 1 to 6% |

The default of 16 is past the steep part. It is no guarantee: an attacker who optimizes can recover
more, also from a whole job, and payloads stay in the history. A lower minimum makes deadlines more
effective.

## Results of release 0.2.0

These figures are from release 0.2.0.
`make benchmark-scheduling` measures them on the virtual clock, with the defaults and one seed. It
takes several core-hours; `ARGS="woodmere"` selects a part. A single case varies by about 30%.

| Measure | Goal | Result |
|---|---|---|
| Speed-up from deadlines in `correlated` and `all_slow`, built-in tasks | 2.5× | **1.9×** (0.97 to 2.9) |
| The same on the 20 held-out cases | 2.5× | **1.05×**; 6 of 40 runs are over 10% slower, the worst 0.45× |
| The same in their own fleets and in `radio_window` | None over 10% slower | 0.99×; **7 of 40** are, the worst 0.53× |
| Speed-up from compact transfers, held-out cases | No harm | 0.98×; **4 of 20** are over 10% slower. The worst final loss is 9% higher |
| `woodmere`: hours to the 12-hour target | 0.5 | **1.15**; release 0.1.0 takes 1.5 |
| Bytes to that target, with all overhead | 30× fewer | **20×**: 8.6 GB against 172 GB |
| Time over that with all devices and float32, which takes 140 GB | 1.15 | 1.10 |
| Loss of slow-only classes over their loss at independent speeds | 1.5 | **1.65 to 1.93** |
| Bytes per meter and month | 10 MB | **No whole week was measured.** About 18 MB, extrapolated from 36 hours |

- Deadlines help where a job's duration limits training, as for the autoencoder. Most held-out
  tasks gain nothing.
- The job rate can restart without a drift. That happened several times in those 36 hours, so set
  a data cap or a fixed `job_rate_per_second` where bytes matter.

The speed-up of `fedpace-3` over tuned baselines on the held-out cases, with validation and one seed:

| Who has deadlines and compact transfers | Cold start | Pretrained |
|---|---|---|
| Neither | 0.72× | 1.35× |
| The policy | 0.68× | 1.25× |
| Both | 0.74× | 1.38× |
