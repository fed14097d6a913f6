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
