# Levers toward four times the speed of FedBuff

## Problem

The two-loop policy reached the tuned baseline's six-hour loss 2.2 times as fast on the 14 development cases. The goal is 4, and no case below 1. **It is still missed.** Of about 150 variants, one gave a gain that held on another seed and on new problems: a decay of the growth that noise causes.

## Method

Scores are those of `experiments/two_loop_screening.py`: candidates in the replica, until the target or for 2.5 hours (4 if all devices are slow), without a hold. Most come from a float32 copy of the policy with switches, which scored 2.40 on the 14 cases where the product had 2.48. That copy was not kept; `experiments/two_loop_levers.py` has two oracles and three of the levers, rewritten for the product. The seed is 0 unless stated. One case varies by 5 to 15% between similar variants, and `bearing` by a factor of three, so a mean that differs by under 5% shows nothing.

`scale_confirmation` has four new problems: a Gaussian likelihood with momentum and clipping, a cross network with embeddings, gated residual blocks with local Adam, and a pretrained deep network with eight local steps. Their baselines have 20 trials each. **They are no longer unseen:** three of them took part in the choice between the forms of the decay. No policy was run on `scale_held_out`.

## What limits each case

| Case | Policy | Best of ½, 1 and 2 times the radius | A quarter of the noise variance | No delay | Synchronous SOAP, 32 updates per step | The same, 256 |
|---|---|---|---|---|---|---|
| `keyword-correlated` | 1.5 | 1.5 | 3.0 | 3.5 | 7.5; 14 with weight decay | 4.2; 5.4 |
| `bearing-independent` | 1.3 | 2.5 | 9.4 | 1.1 | | |
| `residual-independent` | 1.0 | 1.0 | 1.5 | 1.5; 2.2 without the slow loop | 2.4 | 1.0 |
| `softmax-independent` | 2.0 | 2.2 | 3.3 | 2.5; 3.8 at 5% of the delay | 4.1 | 3.3 |
| `factorization-correlated` | 1.7 | 1.7 | 3.4 | 2.6 | 2.7 | 2.4 |
| `tokens-mostly_slow` | 2.2 | 2.2 | 4.8 | 7.5 | | |
| `convolution-correlated` | 3.2 | 3.2 | 3.4 | 3.3 | | |
| `autoencoder-correlated` | 3.1 | 3.2 | 3.4 | 17 | | |

The SOAP columns have no staleness, and are each case's best of 10 to 20 settings. The policy's lag is about 110 s, or 220 updates, so the last column is the nearest to what a real fleet allows.

- **No optimizer that was tried reaches 4 on `residual` or `factorization`, even without staleness.** `softmax` only just does. These are the best results found, not proven bounds.
- **A radius per task is worth 2%,** apart from `bearing`. A radius from hypergradients or randomized experiments was therefore not built.
- **`residual` needs more sequential steps.** Its baseline steps every 4 s on the fastest devices. SOAP with 128 s per step only matches it.
- **Slow devices limit `keyword`, `tokens` and `autoencoder`.** A speed-up of 4 means 90 minutes, which is about two of their round trips.

Exact curvature and a fit of many epochs to the samples seen so far were not measured.

## The decay

The first steps about doubled the weights of `keyword`, which then kept that size. Much of a normalized step is noise, and in directions that the loss barely constrains nothing removes it. With r the step length over the block's scale:

| Share of the weights removed per step | Mean of 8 | `keyword` | `tokens` | `density` | `clicks` | `deep` | `autoencoder` | `forecaster` |
|---|---|---|---|---|---|---|---|---|
| None | 2.50 | 1.5 | 2.2 | 1.5 | 1.7 | 3.9 | 3.1 | 4.4 |
| 2 r² | 3.03 | 3.1 | 2.8 | 2.5 | 2.0 | 5.9 | 2.4 | 3.6 |
| 5 r² | 2.00 | 2.3 | 1.8 | 2.6 | 1.5 | 5.4 | 1.6 | 0.9 |
| 4 r², only where the weights move inward | 2.76 | 3.4 | 2.8 | 1.6 | 1.9 | 4.8 | 2.5 | 2.9 |
| 3 r² × the noise share | 2.94 | 2.5 | 2.7 | 2.5 | 1.9 | 5.2 | 2.5 | 4.1 |
| 4 r² × the grown share | 2.87 | 2.0 | 2.7 | 2.4 | 1.8 | 4.5 | 2.9 | 4.3 |
| 8 r² × the grown share | 2.71 | 2.0 | 2.2 | 2.1 | 2.0 | 4.4 | 2.8 | 4.4 |

The plain form scores best, but it is sensitive to its constant, and erases a pretrained model that has not grown. The product has 4 r² times the grown share, 1 − (initial scale / scale)², times the noise share. Blocks that start near zero are exempt: 2 r² took `softmax` from 2.3 to 1.6. Decay of only the initial weights gave `keyword` 2.2 where the plain form gave 3.2.

On seed 1, in the product:

| Form | Mean of 18 | `keyword` | `bearing` | `tokens` | `density` | `clicks` | `deep` |
|---|---|---|---|---|---|---|---|
| None | 2.43 | 1.61 | 1.62 | 2.20 | 0.97 | 1.24 | 4.32 |
| Without the noise share | 2.59 | 1.97 | 1.88 | 2.64 | 2.31 | 1.33 | 5.47 |
| As shipped | | 1.96 | 1.64 | 2.69 | 1.60 | 1.38 | 5.09 |
| As shipped, with 7 instead of 4 | | 1.94 | 1.64 | 2.49 | 2.44 | 1.52 | 5.67 |

The noise share was added after `test_rollback_continues_from_the_served_weights` failed on a quadratic with little noise, where a decay is only bias. A first estimate counted the signal in the updates' norms as noise, and still failed. That test passes by 1%, and did by 3% before: its first accepted candidate decides.

## What gave no gain

Compare only within a row.

| Change | Cases | Before | After |
|---|---|---|---|
| Four covariance samples per version instead of one | 7 | 1.96 | 2.03 |
| The same, with each factor whitened by the other, as in KL-Shampoo | 7 | 1.96 | 1.88 |
| Whitening by variance^¼ or ^½ instead of ^⅜ | 7 | 1.96 | 1.96, 1.94 |
| A variance per value, in synchronous SOAP | 4 | 3.00 | 3.04 |
| An average over 20% of the age instead of 8% | 7 | 1.96 | 1.94 |
| Momentum 0.85 instead of 0.7 | 7 | 1.96 | 1.84 |
| Noise count 5 or 48 instead of 16 | 7 | 1.96 | 1.83, 2.02 |
| Orthogonalizing only the singular values above the noise; seed 1 | 12 | 2.84 | 2.84 |
| A secant control variate: each update minus the recent mean at its own base model | 8 | 2.65 | 2.55 |
| The same, with a discount horizon of the whole age | 8 | 2.65 | 1.77 |
| The slow correction only in flat directions, unless it is significant; seed 1 | 12 | 2.84 | 2.85 |
| Longer steps in the subspace of the movement so far, of the weights, or of the recent movement | 8 | 2.42 | 2.19, 2.14, 2.16 |
| 2.5 times the radius in the first block; 0.4 or 2 times in the last | 8 | 2.56 | 2.40; 2.44, 2.42 |
| Smaller first steps: 30 lags added to the age | 8 | 2.56 | 2.31 |
| Momentum before the orthogonalization too | 8 | 2.56 | 2.46 |
| No slow loop where both lags are equal | 2 all-slow | 3.08 | 3.09 |
| SOAP as FedBuff's server optimizer, two settings | 4 | 1.5 | 0.49, 0.43 |

## Local Adam

Seed 1, with the decay and the earlier rule against outward steps:

| Change | `bearing` | `residual-independent` | `residual-radio_window` | `gated` |
|---|---|---|---|---|
| None | 3.3 | 1.24 | 0.97 | 2.3 |
| Each update times √(its training loss / the mean loss) | 3.6 | 1.28 | 1.00 | 1.4 |
| A third of the radius instead of that rule | 2.2 | 1.18 | 0.96 | 1.9 |
| Half the radius instead, and the step divided by variance^0.3 | 3.3 | 1.27 | 1.08 | 1.7 |

On seed 0, the loss weights took `bearing` from 1.3 to 4.5. They trust the devices' losses and cost `gated` 10 to 40%, so they were not shipped.

The policy then replaced that rule by a smaller radius, which took both `residual` cases below 1. On that build, with seed 1:

| Change | `bearing` | `residual-independent` | `residual-radio_window` | `gated` | Loss of `bearing` at hour 7, seeds 0 and 1 |
|---|---|---|---|---|---|
| None | 2.0 | 0.92 | 0.79 | 1.5 | 0.53, 0.55 |
| `whiten_step=0.375`, radius 16 instead of 9 | 5.3 | 1.07 | 0.93 | 2.1 | 0.64, 0.59 |
| The same, radius 24 | | 1.41 | 1.06 | 2.1 | 0.73, 0.75 |
| That, with six times the decay | | 1.37 | 1.04 | 2.1 | 0.65, 0.67 |
| That radius, with `weigh_by_loss=0.5` | | 1.23 | 0.91 | 1.6 | 0.58, 0.57 |
| That radius, with `weigh_by_loss=1` | | | | | 0.52, 0.53, after 0.44 and 0.43 |

Every faster variant lets the loss of `bearing` rise again, so none was shipped. The last row is the most promising, but it was run on `bearing` only.

## Results in the simulator

These are served models with validating devices, on seed 1, at 8cfb7a44. Job counts agree within 1%. The geometric means of the first 14 cases are 2.06 and **1.96**; those of the last four are 1.68 and 1.89.

| Case | Speed-up, hour 3 | Speed-up, hour 6 | Final loss | Worst class | Peak / earlier minimum |
|---|---|---|---|---|---|
| `keyword-correlated` | 2.14 | 1.40 | 0.93 | 0.73 | 1.00 |
| `bearing-independent` | 2.31 | 1.39 | 0.97 | 1.02 | 1.01 |
| `appliance-outage` | 10.00 | 1.07 | 0.77 | 0.78 | 1.07 |
| `convolution-correlated` | 2.68 | 3.87 | 0.53 | 0.28 | 1.01 |
| `convolution-all_slow` | 2.31 | 6.21 | 0.55 | 0.61 | 1.00 |
| `autoencoder-correlated` | 2.73 | 3.64 | 0.41 | 0.17 | 1.00 |
| `autoencoder-all_slow` | 1.45 | 2.17 | 0.26 | 0.21 | 1.00 |
| `residual-independent` | 0.91 | 0.86 | 1.02 | 1.02 | 1.00 |
| `residual-radio_window` | 0.90 | 0.90 | 1.02 | 0.87 | 1.00 |
| `tokens-mostly_slow` | 2.50 | 2.67 | 0.97 | 0.97 | 1.00 |
| `softmax-independent` | 1.62 | 1.76 | 1.00 | 0.99 | 1.00 |
| `factorization-correlated` | 1.22 | 1.20 | 0.99 | 1.01 | 1.00 |
| `forecaster-mostly_slow` | 2.04 | 1.94 | 0.94 | 0.96 | 1.00 |
| `forecaster-correlated` | 2.57 | 3.61 | 0.56 | 0.42 | 1.00 |
| `density-correlated` | 1.28 | 2.03 | 0.92 | 0.82 | 1.03 |
| `clicks-independent` | 1.13 | 1.46 | 0.94 | 0.93 | 1.00 |
| `gated-mostly_slow` | 1.94 | 0.82 | 1.18 | 1.39 | 1.08 |
| `deep-radio_window` | 2.86 | 5.22 | 0.28 | 0.23 | 1.00 |

At 9b869ab2, the 14 cases gave 2.23 and 2.28. Only two differ: `forecaster-mostly_slow` had 2.45, and `appliance-outage` 7.06. The latter's served loss now rose from 0.271 to 0.290 in the outage's first half hour, and stayed just above the target for four hours. Seeds 2 and 3 show no rise over 1%, and neither do three seeds without the decay. The decay is probably not the cause: with and without it, the candidates' loss rises alike, from 0.29 to 0.34 within 12 minutes of the outage's start. [A later entry](open-wrong-answers-gate.md) explains why the gate accepted that candidate. `gated` has the same figures without the decay.

## Wrong guesses

- Soft orthogonalization looked like a gain of 30% on `factorization`. On seed 1 it was 3%.
- The large first steps seemed to be the harm. Smaller ones lost 10%, and did not help `keyword`.
- The first scoring gave a diverged run 1.0, and a run whose loss rose again 5.5. A miss now counts the whole run's length.
- Scores that stop at the target hide a later rise, as on `bearing`. Confirm in the simulator.

## Not built

Selection of devices by speed, and local step counts. At 5% of the delay, which bounds what selection can give, the policy scored 1.7 on `residual`, 3.8 on `softmax` and 6.9 on `tokens`, against baselines with the whole delay. Selection cannot shorten the delay of data that only slow devices hold. A full multi-secant model was not built either, since the secant control variate gained nothing.

## A second search

It followed [the change for local Adam](local-adam.md). Scores are again of a float32 copy that was not kept, on seed 0, until the target or for three hours. The copy scored 2.38 on the 18 cases where the product had 2.33. **The goal of 4 is still missed.**

### The roofline

`experiments/one_pass_roofline.py` fits a model centrally, in 3,000 whitened steps, to the rows of the jobs that have arrived after 1.5 hours. A speed-up of 4 needs a ratio of at most 1. Each figure is the best of two or three settings, so it is no proven bound.

| Loss over the baseline's six-hour loss | `keyword` | `residual` | `tokens` | `softmax` |
|---|---|---|---|---|
| The baseline at 1.5 hours | 2.37 | 1.40 | 1.23 | 1.11 |
| One epoch | 0.67 | 0.71 | 0.96 | 1.01 |
| Four epochs | 0.52 | 0.59 | 0.90 | 1.00 |

The data allows no more than about 4 on `softmax`. The others are limited by the number of sequential steps, about 50, and by delay: at 5% of the delay, eight cases scored 7.3 instead of 2.4. The fit did not converge on `factorization`.

### The one gain

Old updates do more harm than was assumed. The discount now halves an update at a third of the model's age instead of half.

| Horizon over the age | 0.8 | 0.5 | 0.35 | 0.25 |
|---|---|---|---|---|
| Seven cases | 1.92 | 2.74 | 3.18 | 3.08 |

With a third, 15 cases went from 2.82 to 3.20, or by 8% without `forecaster-mostly_slow`. In the simulator on seed 1, the served speed-up of six cases, chosen for their gains, went from 2.10 to 2.70. Twelve small cases did not gain, so fleets below 2,048 devices keep half. So does a fleet behind a gateway: with a third, its group was served in time on 3 of 6 seeds instead of 5.

With a third for every fleet, two seeded tests of the gate failed in some builds. They have no margin: `test_gain_of_a_majority_without_reported_losses_is_served` ends at 1.09 on average over 15 other seeds under either horizon, against a limit of 1.1, and `test_group_behind_a_periodic_gateway_is_learned[2]` fails on one seed of six under the old one. **The property tests have small fleets, so they do not cover the shorter horizon.**

### What gave no gain

Compare only within a row.

| Change | Cases | Before | After |
|---|---|---|---|
| The correction times 1.5; times 0.8 | 7 | 2.64; 2.74 | 1.73; 2.88, and none beside the shorter horizon |
| The correction orthogonalized by itself | 7 | 2.64 | 1.56 |
| A secant control variate from the stored recent means, whole or half | 8 | 3.23 | 3.01, 3.18 |
| The correction limited in each direction by its loop gain | 8 | 3.23 | 3.24 |
| The slow devices' weight moved to the fastest of them | 8 | 3.23 | 3.36; a weight would rise with staleness |
| A second momentum over 30% of the age | 7 | 2.64 | 2.55 |
| More momentum where it agrees with the update | 8 | 3.23 | 3.18 |
| A curvature gain per block | 8 | 3.23 | 3.16 |
| A damping that grows with the age | 8 | 3.23 | 3.08 |
| A decay in flat directions only | 7 | 2.64 | 2.55 |
| Less orthogonalization as the noise share rises; seed 1 | 10 | 3.61 | 3.61 |
| Each update over the root of its norm | 7 | 2.64 | 2.76; it biases against rare devices |
| An extrapolated served average, two settings | 8 | 3.23 | 3.05, 3.00 |
| The secant limit only on the signal; seed 1, in the product | 5 | 2.76 | 2.78 |
| A quarter or half of the jobs for devices known to be fast (`select_fast_devices`) | 7 | 2.72 | 2.96, 2.67 |

- **Selection** repeats the fast devices' rows. Most of its gain was on `forecaster`, and the baseline did not get it.
- **The served model** has little to gain. An oracle fitted averages of five lengths, a scale per block, spectral shrinkage and a Newton step from the long mean update to validation rows. At two hours that lowered the loss by under 1% on four of eight cases, by 3 to 8% on three, and by 20% on `autoencoder`.
- **The plain step is near a cliff if all devices are slow.** A multiplier from the effective update count took `autoencoder-all_slow` from 2.1 to 0.2.
- 278 runs with 25 randomized constants showed no further effect that held in a direct run.

Local step counts, a radius by hypergradient and a full Laplace estimator were not built, and no part was dropped.

### Results in the simulator

These are served models with validating devices, on seed 1. They include the changes to local Adam and to the gate. The geometric means of the first 14 cases are 2.41 and **2.75**; those of the last four are 2.13 and 2.81.

| Case | Speed-up, hour 3 | Speed-up, hour 6 | Final loss | Worst class | Peak / earlier minimum |
|---|---|---|---|---|---|
| `keyword-correlated` | 2.14 | 1.90 | 0.86 | 0.68 | 1.00 |
| `bearing-independent` | 4.00 | 3.15 | 0.98 | 1.03 | 1.00 |
| `appliance-outage` | 10.00 | 8.57 | 0.79 | 0.82 | 1.00 |
| `convolution-correlated` | 2.36 | 3.75 | 0.54 | 0.30 | 1.00 |
| `convolution-all_slow` | 2.31 | 6.21 | 0.55 | 0.56 | 1.00 |
| `autoencoder-correlated` | 3.75 | 4.14 | 0.39 | 0.17 | 1.00 |
| `autoencoder-all_slow` | 1.41 | 2.05 | 0.24 | 0.18 | 1.00 |
| `residual-independent` | 1.67 | 1.46 | 0.97 | 0.95 | 1.00 |
| `residual-radio_window` | 1.76 | 1.71 | 0.95 | 0.82 | 1.00 |
| `tokens-mostly_slow` | 2.50 | 2.73 | 0.97 | 0.96 | 1.00 |
| `softmax-independent` | 1.82 | 1.74 | 1.00 | 0.99 | 1.00 |
| `factorization-correlated` | 1.27 | 1.24 | 0.99 | 1.01 | 1.00 |
| `forecaster-mostly_slow` | 2.50 | 2.86 | 0.92 | 0.94 | 1.00 |
| `forecaster-correlated` | 2.11 | 3.31 | 0.56 | 0.41 | 1.00 |
| `density-correlated` | 2.00 | 2.67 | 0.90 | 0.78 | 1.01 |
| `clicks-independent` | 1.25 | 1.79 | 0.94 | 0.92 | 1.00 |
| `gated-mostly_slow` | 3.00 | 3.26 | 0.68 | 0.75 | 1.00 |
| `deep-radio_window` | 2.73 | 4.00 | 0.37 | 0.41 | 1.00 |
