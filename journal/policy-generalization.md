# A default policy for models that it was not tuned on

[policy-rate-protection.md](policy-rate-protection.md) covers what protects the served model, and [policy-suite.md](policy-suite.md) the cases and baselines. [Performance](../docs/reference/performance.md#training-speed) has the final figures.

**The outcome:** the goal of 4× is missed by far. The new policy learns every task that we ran, at 0.8× (cold) to 1.25× (pretrained) of the speed of baselines that were tuned for each held-out task. The previous one was much faster on four tasks, and did not learn many others.

## How the overfitting happened

The policy of 0.1.0 had about 60 constants, fitted in thousands of runs on four tasks that shared one initialization, one local optimizer and nearly one architecture. Its report used new seeds of the same tasks, which tests nothing but noise. Every constant then encoded those tasks:

| Assumption | Where it failed |
|---|---|
| A layer's final size is near its initial size | Linear regression stalled at loss 12.0, where FedBuff reaches 0.01 |
| Weight decay is harmless | Rows that no device updates fell from 0.14 to 0.00014 |
| Large updates are faults | Rare devices sent 0.8% of the uploads and got 0.1% of the weight |
| Random weights can be recognized | Pretrained starts ran at 0.55× of the baseline |

On twelve other tasks it ran at 0.43× of tuned FedBuff with Adam, and missed the baseline's loss on nine. A prototype that repaired the step scale reached 2.7× on eight tasks after 400 trials, and 0.65× on six others. So eight tasks and a search overfit again.

## Method

Designs were screened in a replica of the virtual clock with plain BLAS and exact base models, on seed 0 of up to 35 development cases, for six fleet hours. A target that a run had not reached was extrapolated. The replica's "gate" took the lowest loss so far, which flatters it by up to 23%. Later rows ran in the simulator itself. Figures are geometric mean speed-ups. **Rows are comparable only within a table,** because the baselines were still being tuned, and differences under about 8% are noise.

## Designs

**1. The direction.** Against a provisional baseline, with a step of 4.5% of the weights:

| Direction | Speed-up |
|---|---|
| Muon | 1.00 |
| SOAP: the update over √variance, in the eigenbases of its covariance | 1.16 |
| Shampoo, exponent 1/2 on each side | 1.39 |
| The update over variance^0.35 / ^0.7, in those bases | 0.93 / 1.85 |
| SOAP with a correction for staleness, from the same variances | 2.10 |
| SOAP with momentum over 1 / 3 / 6 versions | 1.54 / 1.16 / 0.99 |

With the correction, an exponent of 0.9 gave 1.49 against 1.93 for 0.7. We took 3/4, which needs only square roots.

**2. The rate.** The best fixed rate spans 250× between cases, but only 8× as a share of the weights. With a rate chosen per case from five, the speed-up was 2.39, against 1.91 for the best single one. **So no rule for the rate could have gained more than about 25% here,** which contradicted our expectation. We tried four.

| Rule | Result |
|---|---|
| Agreement: hold the oscillation's excess loss at a multiple of the progress, both from inner products of the updates | 1.05 to 1.32, against 1.45 without it. At the best fixed rate the ratio is near the same value in most cases, which had made it look promising. But a model that a high rate has wrecked makes fast progress, which raises the rate: one run ended at 10^8 times the baseline's loss. Updates of local Adam also agree for ever along flat directions |
| The same for each block | 1.24; better on one case, worse on most |
| The distance travelled (DoG), Euclidean / weighted by the curvature | 1.10 / 1.32, against 1.69. It stays as the limit for fleets that do not validate |
| Halve the rate when validation rejects a candidate (commit `5ee8a45`) | 1.19 with and without. On real nodes it froze a bad average: each rejection lengthened the average, which caused the next rejection |

What remains measured is the upper limit, a Newton step according to the fitted curvature. Branches and range tests were not built. Earlier measurements gave branches 0.79× to 1.02×, and a fleet of a few hundred devices has no updates to spare for them.

**3. A random search over 39 constants.** Four rounds of 420 runs, with antithetic perturbations, went from 1.36 through 1.61 to 1.08. The slopes had a standard error of 3%, and most true ones are smaller, so it was a random walk. We discarded it, and set the constants by hand.

**4. Wide layers.** The suite's layers have at most 64 units, and the first shipped form overfitted that in turn. On the built-in autoencoder it was far worse than 0.1.0. Loss × 1,000 with 600 devices, in the replica:

| | `all_slow`, 5 h | `correlated`, 3 h | `independent`, 2 h | Suite |
|---|---|---|---|---|
| The policy of 0.1.0 (simulator) | 25 | 9.7 | 4.2 | |
| Variance^3/4 alone | 154 | 12.3 | 8.4 | 1.48 |
| Muon after variance^1/4 | 40 | 9.7 | 6.0 | 1.24 |
| Muon after variance^3/4 | 321 | 84 | 200 | |
| 40% Muon and 60% of the first | 56 | 8.8 | 5.6 | 1.55 |

The share of Muon now follows a block's shorter side, as do the trust radius and the size of the correction. That is an empirical rule from one wide architecture. We did not find the cause; the likeliest is that the variances lag behind a direction that starts to oscillate.

## Each part's own gain

`python -m experiments.policy_ablations 8`: the policy of commit `69e76c4` in the simulator, on 19 development cases, seed 1, 14 hours, with training losses reported. One missed target moves the speed-up by about 4%.

| Variant | Speed-up | To 90% of the improvement | Final loss over the baseline's |
|---|---|---|---|
| The policy | 1.42 | 1.65 | 0.903 |
| Without the correction for staleness | 1.59 | 1.80 | 0.919 |
| Without the eigenbases | 0.43 | 0.52 | 1.184 |
| Without Muon's share | 1.23 | 1.65 | 0.922 |
| Only Muon's direction | 0.81 | 0.95 | 1.069 |
| Without averaging | 0.93 | 1.27 | 0.966 |
| Without annealing | 0.79 | 0.92 | 1.055 |
| Without the trust radius | 1.35 | 1.50 | 0.906 |
| Without the Newton limit | 1.53 | 1.70 | 0.895 |
| Without the discount | 1.27 | 1.53 | 0.925 |
| Without the weight for rare devices | 1.38 | 1.70 | 0.917 |
| Without reversals | 1.42 | 1.65 | 0.905 |
| With the agreement rule for the rate | 1.25 | 1.58 | 0.904 |

**The correction for staleness shows no gain here,** although it had doubled the speed in design 1. The trust radius, added later, probably does its work on these narrow models. It stays because more of it steadied the wide autoencoder (demo loss × 1,000: 7.5 at twice the fit, against 11.8), but its ablation there was not run. The Newton limit and reversals cost nothing significant, and exist for the promises about the model. Reversals had one stage less in this run.

## Faults in the new policy, and their causes

| Fault | Cause | Fix |
|---|---|---|
| A block that 1% of the uploads reach stopped moving | Its small step inflated the fitted curvature, to 5 million, which shrank the step further | The curvature is at most what a stable job can cause, times the block's activity |
| A converged model oscillated at five times its loss | The regression was dominated by the large movements at the start | Each version's terms are divided by their recent size |
| The fitted gain's peak, held to prevent that | It held rounding errors too, and froze `all_slow` at loss 353 | Not kept |
| Classifiers became overconfident late: 1.54× the baseline's loss | Clipping at four times the mean norm removed the misclassified samples | 11 times the median, and tight only for old updates |
| The step stopped annealing | It followed the weights, which grow by diffusion | The scale is frozen at age 200 |
| A wide model's served loss rose 2.2× in waves | Each wave of slow devices' data looked like drift, and restarted the rate | Restarts need age 1,000 and four times the settled trend: 1.24× at worst |
| Steps ran ahead of the first feedback: loss 0.54 to 2.83 | Nothing limited the movement within one delay | The trust radius |

## What did not earn its place

| Idea | Result |
|---|---|
| A pull toward the base models; slow momentum | −5%; −18% |
| A high-pass part of the offset in the correction | −3% |
| Extrapolating the average | −2% |
| Rates by each block's weights or variance | 0 to −15% |
| Decay toward the starting weights | About 3% less final loss, no speed. It would also erase what rare rows have learned |
| A rate that falls with the updates' norm | −3% |
| Buffers of 2 and 10 instead of 4 or 5 | −13% each |
| Exact base models, or exact eigenvectors | No difference |
| Scaling the fitted curvature by a block's activity, instead of bounding it | −5%, and the block stayed frozen |

## Why 4× is missed

- **The cases are limited by their data.** A typical one gets 500 to 1,500 updates an hour. After design 1, no change of a constant gained more than noise, and neither would a rate per case have gained much.
- **The baselines are strong.** Each has its rate, buffer, discount, momentum and decay tuned for its case and target, on the held-out loss, which also tunes its overfitting. The first, looser baselines had given 2.0× where the final ones give 1.6×, in the replica.
- **Targets on a plateau are missed.** A final loss 1% above the baseline's counts as 0.25×. A faster optimizer also overfits the devices' few rows sooner.
- **The gate costs 10 to 15%** of the time, because a candidate needs a dozen or more reports.
- **Safety for wide layers and for fleets without validation** cost about another 10 to 20% on the suite.

Shorter jobs gain more than any of this where slow devices matter; see [deadlines.md](deadlines.md).

On the 24 cases to which the previous policy was fitted, the new one has 1.9× on one seed, against 4.6×. Two Fashion-MNIST cases and one of real readings miss the 12-hour target.

## Runs on the held-out families

The designer had seen three family names in a process list, and nothing else of them, before the first run.

| Run | Commit | Seeds | Cold: validation / loss / nothing | Pretrained: the same |
|---|---|---|---|---|
| 1 | `a8667dc` | 1, 2 | 0.94 / 1.02 / 0.98 | 1.40 / 1.46 / 1.45 |
| 2 | `47b1d17` | 2, 3 | Stopped before it printed anything, for a fix that came from a real node | |
| 3 | `03658be` | 2, 3 | 0.81 / 0.85 / 0.90 | 1.24 / 1.27 / 1.24 |

In run 1, the family `density` did not learn on one seed without reported losses. That led to a change of the divergence guard, so it became a development family, and a new one replaced it. No other change used a held-out result. Run 3 is lower; it has another family and another seed, and a tighter trust radius for wide layers, and we did not separate those causes.

The scheduling benchmark also ran these cases, with and without its features ([deadlines.md](deadlines.md)), so they have been run more often than the intended three times. Further policy work needs new families.

The policy has about 60 constants again, not the intended 20. About 20 were compared on the suite or the autoencoder; the others are windows, counts and guards that were set once.
