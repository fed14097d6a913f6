# The two-loop policy

## Problem

With 20,000 to 120,000 devices, `fedpace-3` ran at about 0.8 times the speed of tuned FedBuff, and ended at up to 1.7 times its loss. A prototype with a fast and a slow loop reached 2.2 times on unseen tasks. It kept about 150 model-sized vectors, was not bit-exact, and failed with local Adam on a pretrained classifier.

`policy/two_loop/` is that design as a product. It is the default, `fedpace-4`. The sections up to "Becoming the default" describe an earlier build.

## Method

`benchmarks/policy/scale/` has ten development problems in 14 cases, and three held-out problems. **No policy has been run on the held-out ones**, and their baselines are not tuned yet. A C trainer and a replica without the ledger make a two-hour run cost about ten seconds.

The *screening* scores below are those of `experiments/two_loop_screening.py`: seed 0, candidates instead of served models, two fleet hours (four if all devices are slow), no hold. After a miss, the score is the baseline's time to the last loss over the run's length, which can hide a plateau. **They were measured against the baselines' starting options, before their further tuning,** so compare them only within a row. About 100 variants were tried. One case varies by about 15% from run to run, and `bearing` by a factor of three.

## Each part's gain

Most rows are of a NumPy draft with switches, at different stages. The final code was not ablated.

| Change | Cases | Before | After | Kept |
|---|---|---|---|---|
| One covariance, a crude control variate and a snapshot per octave, for the prototype's two, exact one and eight | 14 | 1.91 | 1.99 | Yes |
| No control variate at all | 14 | 1.99 | 1.96 | Yes |
| Kronecker variances instead of one per value | 14; 9 | 1.99; 1.71 | 1.94; 1.71 | Yes |
| No slow loop | 14 | 1.99 | 1.09 | No |
| No fitted curvature | 14 | 1.99 | 1.47 | No |
| No curvature limit on the step | 9 | 1.71 | 1.40 | No |
| One fitted gain for both loops: the recent, or the slow one | 9 | 1.71 | 1.41, 1.60 | No |
| Transport whatever the correction's noise | 9 | 1.71 | 1.50 | No |
| 40% of the step not orthogonalized | 9 | 1.71 | 1.18 | No |
| No momentum, at twice the radius | 9 | 1.71 | 1.23 | No |
| Momentum over 4% of the age instead of 12% | 9 | 1.17 | 1.35 | Yes |
| A longer recent window (noise count 20 instead of 6) | 9 | 1.17 | 1.49 | Yes, 16 |
| The initial scale instead of the current one | 14 | 1.99 | 1.60 | No |
| A discount horizon of the whole age instead of half | 9 | 1.71 | 0.91 | No |
| 12 segments of 8 bits instead of 6 of 16, with other fixes | `autoencoder-correlated` | 0.55 | 2.96 | Yes |
| Warm-up over the first 100 updates | `forecaster-mostly_slow` | 0.88 | 2.89 | Yes, 200 |
| Damping 0.6 instead of 0.3 | 3 | 2.67 | 3.24 | Yes, 1.2 |
| No outward step, four hours | `bearing` | 0.53 | 3.71 | For sign-like updates |
| The same | `factorization` | 1.15 | 0.10 | Not for SGD, nor for a tiny start |

A late build of the product scored 2.45 on the nine cases, where the best draft had 1.78.

## Local Adam

The prototype's failure was not its radius. Under local Adam, the layer-norm gains grew from 1 to 5.6 in two hours, and the loss rose again from 0.59 to 0.69. The likely cause is that the mean of sign-like updates follows the median gradient, which favours larger logits. Weight decay (0.3: 1.99 to 0.59 overall), a cap on growth (0.6 to 0.7 on `bearing`), a smaller radius for vectors (3.5 once, then 0.67) and half the radius (2.2) were worse than removing the step's outward component, which ended at 0.46 and still falling. The kurtosis of single updates selects that rule.

## Failures on the way

- The covariance included the mean update. Far from the optimum, the fitted stiffness was then 4 to 8 where the true one was 0.2, and a quadratic converged as 1 / t. The samples are now centred, and the fit is capped at 1.
- The fit weighed each contrast by its own energy. A rounding error as the first contrast gave a gain of 10^15, and a zero-initialized softmax model overflowed.
- A fixed prior on the gain stalled training with a local rate 1,000 times too small. It now fades with the movement.
- A damping of 0.6 seemed to oscillate on an exact quadratic. 1.2 scored the same on the suite.
- A warm-up that follows the measured noise was worse in small fleets, whose devices differ.
- A radius that follows the distance travelled, or one scale for all layers, gained nothing.
- The kurtosis over 16 versions took a drift for local Adam. It now covers 1,000.

## Small fleets

On 23 small tasks with 20 to 970 devices and no gate, an earlier build ended six hours at 1.05 times the loss of `fedpace-3` and 0.57 times that of plain FedBuff (geometric means). Fleets of 30 to 40 devices were its weakness, at 1.2 to 3.3 times `fedpace-3`; later changes brought two of them to 1.3 and 1.7. `recurrent-4`, with 20 devices, overfitted to 1.14 times plain FedBuff's loss. The small held-out suite was not run.

## Results in the simulator

These are served models behind the gate, with validating devices, on seed 1, against the further tuned baselines. Job counts agree within 1%. The policy was tuned on these cases. The geometric means are 2.1 and 2.2, so **the goal of 4 is missed**, and so is that of no case below 1.

| Case | Speed-up, hour 3 | Speed-up, hour 6 | Final loss | Worst class | Peak / earlier minimum |
|---|---|---|---|---|---|
| `keyword-correlated` | 1.40 | 1.07 | 1.05 | 0.81 | 1.00 |
| `bearing-independent` | 2.73 | 0.75 | 1.05 | 1.01 | 1.00 |
| `appliance-outage` | 10.00 | 8.00 | 0.77 | 0.78 | 1.00 |
| `convolution-correlated` | 2.46 | 3.75 | 0.58 | 0.30 | 1.00 |
| `convolution-all_slow` | 2.31 | 6.69 | 0.53 | 0.55 | 1.00 |
| `autoencoder-correlated` | 3.16 | 3.33 | 0.41 | 0.18 | 1.00 |
| `autoencoder-all_slow` | 1.41 | 2.09 | 0.24 | 0.18 | 1.01 |
| `residual-independent` | 1.00 | 1.05 | 0.99 | 0.98 | 1.00 |
| `residual-radio_window` | 0.90 | 1.02 | 0.98 | 0.87 | 1.01 |
| `tokens-mostly_slow` | 2.00 | 2.18 | 0.97 | 0.97 | 1.00 |
| `softmax-independent` | 1.54 | 1.60 | 1.00 | 0.99 | 1.00 |
| `factorization-correlated` | 1.24 | 1.07 | 0.98 | 0.99 | 1.00 |
| `forecaster-mostly_slow` | 3.93 | 3.64 | 0.88 | 0.90 | 1.00 |
| `forecaster-correlated` | 2.57 | 3.72 | 0.55 | 0.42 | 1.00 |

On `bearing`, the served loss stayed at 0.563 from hour 4 on; whether the gate or the candidates stalled was not examined. The rule against growth now spares the plain step, and was not rerun for four hours since. The further tuning lowered that baseline's held loss from 0.58 to 0.51, and `appliance`'s from 0.39 to 0.29. Fleets that report nothing, deadlines, and `fedpace-3` on this suite were not measured.

## Becoming the default

Running the property tests, and `fedpace-3`'s own behavioural tests, under the new class found these faults.

| Symptom | Cause | Fix |
|---|---|---|
| A frozen tensor's weight decay was amplified 10 times, and a sensitive tensor left its optimum | The trajectory's 8-bit rows spanned tensors, so one tensor's rounding errors became another's base offsets | Rows end with their tensor |
| A healthy quadratic diverged after restarts had lowered the radius | The transport's trust term grew as the learning rate fell | Removed, see below |
| Divergence if every job was partial | 1 / √`work_fraction` scaled a job beyond the stability limit | The scaling is relative to the median job |
| Faulty firmware stopped training for good | The model diverged until every upload exceeded `max_update_norm`, so no step ran | After a worse trial, a tenfold growth of the updates restarts training |
| A burst lowered the job rate | Its delays became the round trip | Late updates count once they have kept arriving |
| 15,000 updates, younger than the discount's horizon, doubled a converged candidate's loss | They replaced the full window | A batch that does not recur is discounted by the square of its excess count. Its excess weight, tried first, left a rise of 4.6% |
| A tensor of ones with a low local rate did not learn | Its updates were taken for weight decay | Only unequal values can count as decaying, as under `fedpace-3` |
| Equal updates froze a block for good | The covariance held only rounding errors, whose squares underflowed the guard in Gram-Schmidt and zeroed the basis | The matrix is scaled by a power of two first |
| On a real cluster at 20 times real time, 250 honest updates were refused as non-finite or too large | Probably the wait for the fleet's launch, which counted as version 0's age, so the newest jobs looked slow | That wait is discarded. With a late launch in the simulator, refusals went from 698 and 1,056 to 0, and the served loss from 0.06 to 0.02 |

Simulations had missed the last one because their fleets start at time 0. My first guess, too large a first radius, did not reproduce it.

### Local Adam again

The two-hour score had hidden a wrong result. On `bearing`, the candidates' loss over the hours was:

| Variant | Lowest | At 4.5 h | At 5.5 h |
|---|---|---|---|
| No outward step (the earlier rule) | 0.59 | 0.70 | 0.79 |
| No rule | 0.65 | 0.91 | 0.95 |
| No outward step, the plain one included | 0.57 | 0.66 | |
| A hard cap on each block's norm | 0.56 | 0.57 | |
| With the decay: the earlier rule | 0.58 | 0.69 | |
| With the decay: radius · s², s = kurtosis / 3 | 0.53 | 0.55 | |
| The same, and the plain step · s² | 0.51 | 0.52 | |
| **The same, but the plain step · s** (another job stream) | 0.53 | 0.54 | 0.54 |

The norm grew fourfold despite the earlier rule. The plain step · s² left `embedding-4` 5% above plain FedBuff, so it has s. The loss still creeps up, to 0.557 at 6.5 h, and the tuned baseline holds 0.51. The smaller radius costs speed where Adam's bias is harmless: `mlp-4` fell from 2.7 to 1.5. It ended `mlp-2`'s late rise, from 1.68 to 0.88 times plain FedBuff's loss. Scaling each update by the root of its loss is a promising alternative that was not built.

### Ablations

These are of the build before the decay. Scale: the two-hour screening score on eight cases, seed 0. Small: the speed-up on ten development cases without the gate, seed 1. `bearing` alone moves the first by 5%.

| Change | Scale | Small | Result |
|---|---|---|---|
| None | 2.13 | 1.02 | |
| No trust term, no soft choice of the window, no interpolated job ages, one discount | 1.98; 2.06 against 2.08 without `bearing` | 1.03 | The first three were dropped. The second discount only acts on bursts |
| From there: no warm-up | 1.67 | 0.54 | Kept |
| No fading of the gain's prior, and a fast decay of the variance floor | 2.02 | 0.76 | Kept; not separated |
| No rule against growth | 2.07 | 1.08 | Replaced |
| 8 trajectory segments instead of 12, in two builds | 1.91, 1.68 | 0.92 | 12 kept: `autoencoder` fell from 3.3 to 1.2 in one |
| A plain step of 0.7 · √mass instead of mass / 4, with the Adam rule | 2.14 against 2.21 | | Not taken: `residual` fell from 1.02 to 0.82 |
| From the first build: a prior stiffness of 1 instead of 0.5 | | 1.31 against 1.20 on 11 cases | Taken |
| From the first build: the correction fades where the recent lag exceeds the slow one | | 1.03 against 1.13 on 15 cases | Not taken. It helped most cases, and broke two with local Adam |

The job rate, the deadline, the participation weight and the drift rule were not ablated. The package still has 115 named constants, of which 26 are the pace's and about 30 are indexes, buffer sizes and numerical guards. **The goal of 20 is missed.**

### Small fleets

`recurrent-4`, with 20 devices, ended 14 hours at 0.85 to 0.98 times plain FedBuff's loss on four seeds behind the gate. Without the gate, one of them overfitted to 1.05. No change was made for it. The gate's probes mattered more than the policy: 15 small cases scored 1.13 without the gate and 0.46 with the gate of that time, against 0.82 for release 0.3.0.

### Final checks

Each ran once, on seed 1, before the rules for bursts and for tensors of equal values. The four fleet-scale tasks scored 10.7, 2.7, 1.6 and 2.4. The 35 small cases with losses scored 0.64 against 0.70 for release 0.3.0, so **the goal of being no slower there is missed**. `embedding-4` ended at 1.17 times plain FedBuff's loss, and `adapter-3` at 1.02.

## Not built

Multi-secant models, device selection by speed, local step counts, a radius that is chosen by experiment, and a curvature fit across versions for fleets in lockstep.

## The rules and figures of the first design

### The default policy

A fast loop learns from the newest updates, which come from fast devices. A slow loop restores the other devices' share. The *lag* is the mean age of the fast loop's base models, and the *age* is the training time. The parts are in [`policy/two_loop/`](../src/fedpace/policy/two_loop/), and the [journal](two-loop-policy.md) has their gains.

| Part | Rule |
|---|---|
| Pace | A version needs 4 to 32 updates and an interval of √(q10 · q90) / 32, for those percentiles of the delay. Staleness thus does not grow with the upload rate. A burst of late updates does not change the pace |
| Refusals | Once `max_staleness` has refused the uploads of 0.5% of the devices, the pace covers jobs of eight times `admitted_delay_seconds`, for a day by default |
| Weight | The device's gap between jobs over the median gap, so that devices count equally. The discount is flat for ordinary delays, and falls steeply beyond half the age, a third in a large fleet, or twice `admitted_delay_seconds` |
| Bursts | Old updates that arrive together count for almost nothing in the slow loop, unless such batches recur, as behind a gateway |
| Clipping | At 11 times the median norm, falling to the median with the discount. An update above both four medians and half the weights' norm gets the weight 0 |
| Fast loop | Updates and their base models are averaged with the weight exp(−their age / T). T balances lag against noise |
| Slow loop | It adds the mean of all updates minus the fast mean. The curvature, which is regressed from how updates change with their base models, moves that correction to the current model |
| Step | It starts from the mean base model, so steps do not add up while their feedback is pending. It is whitened, orthogonalized and at most about a Newton step, with a radius of 9 · `learning_rate` · (lag / age)^¾ of each layer's scale, and momentum |
| Plain step | A multiple of the mean update is added. It reaches distant optima, and is the only step for up to 8 devices |
| Decay | Removes the growth that the steps' noise gives a layer |
| Local Adam | If updates look like signs, the radius does not follow the growth of a layer, and that growth decays; see [its entry](local-adam.md) |
| Structure | A value that no update has changed keeps its bits, and a frozen tensor does not affect the others. Tensors with equal values and updates stay equal |
| Restart | If the gate's first trials show three times the served loss, training restarts with a smaller radius. After a worse candidate, it also restarts if the updates grow tenfold |
| Inference weights | An average over 8% of the age |
| Drift | A threefold rise of the updates' agreement lowers the age |

### Running statistics

Under every policy, tensors with the role `statistic` or `variance` are a moving average, over about one mean staleness, of (the base version's value + gain · Δ).

| Part | Rule |
|---|---|
| Weight | The device's gap between jobs over the median gap, from 0.1 to 16, so that devices count equally. The default policy adds its discount and clipping |
| Clipping | At ten times the recent median norm of the statistics' updates |
| Gain | It undoes the firmware's momentum. It starts at 1, and changes once per mean staleness: it doubles, up to 100, while the mean update keeps over ¾ of its size, and falls below ¼ |
| Lag | A loss from batch statistics does not show it, so probes wait while the mean update is large and the gain rises |

### Cost

With 5 million values, a step takes about 3 s of one core of a busy AMD EPYC VM; the first takes 8 s, and some early ones 6 s. Each version writes its two weight vectors and a state of 7.1 times the model, or at most about 9 for other shapes. Before the gate's first acceptance, after a worse candidate and in a probe, the state has one or two more copies. For millions of values, raise `minimum_interval_seconds` to 30 or more, or use `fedbuff`.

### Results

A speed-up is a tuned baseline's fleet time to a loss, over that of the served model with default settings. **The goal of 4× is missed.** All figures are from the simulator, with one seed.

| Workloads | Speed-up | Worst | Release 0.3.0 |
|---|---|---|---|
| Four separately written tasks with 20,000 to 120,000 devices, against FedBuff with about ten tuning trials | 3.2× | 1.6× | 0.85× on two seeds |
| The 14 [scale cases](../benchmarks/policy/README.md#the-scale-suite) on which it was tuned, with validation | 2.0× | 0.86× | Not measured |
| 35 development cases with 20 to 3,000 devices that report losses, from random weights | 0.77× | 0.25× | 0.72× |
| The same, from pretrained weights | 0.48× | 0.25× | 0.68× |

The policy was not tuned on those four, but three of its development problems are modelled on them. Their worst groups ended at 0.58 to 0.92 times the baseline's loss. In two of them, the served loss was at times 6 to 7% above its earlier minimum. On six further small tasks, the policy ended at 0.35 to 0.95 times the loss of plain FedBuff. It has not been run on the [benchmark's](../benchmarks/policy/README.md) held-out sets.

In the small cases, a missed target counts as 0.25×. Their final loss is 4% lower than under release 0.3.0, but the gate's probes serve it later, so let small fleets validate. In the brief's spiral, 99.99% of the updates are applied, the loss falls in every two hours, and slow devices get 62% of the weight for 33% of the uploads.

```sh
make benchmark-policy ARGS="development spiral --reporting loss --seed-count 1"
```
