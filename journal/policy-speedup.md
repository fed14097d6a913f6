# The default policy: from 3× to over 4×

## Method

Experiments used a replica with the simulator's tasks and device schedules, and the training and the policy in C (about 2 s per run), on seeds 1 to 4. It interpolates the time to the target and shortens the hold. Changes are in log percent of the geometric mean speed-up; under about 3 is noise. Constants came from regressions over about 600 runs each, with 30 to 40 constants perturbed at once.

The result was then checked in the simulator, with the real arithmetic and metric, as the median of seeds 15 to 17, on which nothing was tuned. The baselines were those before commit `0813a89`.

| Speed-up | `independent` | `correlated` | `mostly_slow` | `all_slow` | `outage` | `drift` | All |
|---|---|---|---|---|---|---|---|
| Before | 4.2 | 3.1 | 2.3 | 2.1 | 4.0 | 3.7 | 3.2 |
| After | 7.0 | 3.3 | 4.8 | 2.4 | 7.7 | 6.7 | 4.9 |

## Diagnosis

**Lag limits progress, not noise.** With independent speeds, no compensation and the staleness capped artificially, the speed-up changed by +129 (staleness 0), +106 (1), +41 (3) and −51 (10).

**The compensation was seven times too small.** The applied correction had a cosine of 0.7 with the true change of the mean update, but 0.14 of its norm. The regression is dominated by movement over long delays. That is presumably along flat directions, while the last few steps also move stiff ones. A larger gain for the whole offset slows the steady movement, so only a high-pass part gets it.

## Each piece's gain

Removed from an intermediate configuration, with nothing retuned; `outage` was left out.

| Removed | All | Largest effect |
|---|---|---|
| Transient compensation (the high-pass offset) | −16 | Independent −29, 80% slow −26 |
| Recency: a discount by age over the schedule's age | −13 | 80% slow −44. The first slow updates come from the random start, and had passed for heterogeneity |
| Recency in the weight only | −8 | 80% slow −18 |
| Pull toward the base models, for uniform delays | | All slow −22 |
| Momentum on the slow movement | −3 | Independent −17, correlated +4 |
| Age offset of 3 in the discount | −2 | Fashion-MNIST −11 |
| A larger gain where slow devices differ | 0 | 200 devices −21, wide model −13, spiral −15 |
| An upper limit on the gain | −1 | Correlated autoencoder at 14 h: loss 4.60 against 3.96 (× 1000), slow-only classes 8.4 against 6.6 |

The participation exponent rises from 0.6 to 0.8 with heterogeneity. It costs no speed. Going on to 1.0 lowered the slow-only loss by 8% (autoencoder) and 18% (forecaster) on two seeds, but its speed was not measured. The regression now also ignores base changes that are only rounding error: in the replica they had given gains millions of times too large in the first round of `all_slow`. The other constants were tuned together.

## What did not earn its place

| Idea | Result |
|---|---|
| Curvature between layers, the first guess for the missing correction | Explained variance 0.61 to 0.75 with it, 0.58 to 0.75 without |
| A second regression for the transient gain | +4, the same as a fixed ratio |
| Removing the steady part from the whole offset | −22 to −62 |
| A second, slow momentum of the updates | −5; −27 to −44 without its compensation |
| A steeper discount for uniform delays | +9 in `all_slow` alone, +3 once the pull was in |
| Scaling the step by recency | All slow −76 at exponent 1.5 |
| A second-order inference average | −1; real readings +9, Fashion-MNIST −6 |
| A larger step for the last layer, or under heterogeneity | 0 |
| Whitening before orthogonalizing; per-row scaling; step by layer shape; extrapolated training weights; sample counts | Each slope under 2, with a standard error of 0.9 |
| Weights by reported loss | No speed; slow-only loss 8.4 to 6.5 together with looser clipping, but 23% more loss at 2 h |
| Whitening after orthogonalizing | +1 at exponent 0.15, −3 to −28 from 0.5; it helps only the autoencoder |
| Buffers of 4 and 18 | −14 and 0 |
| 3 or 7 orthogonalization iterations; four covariance samples | −3, +1; −1 |
| No covariance sample from a version with one update | +1, and about −20 with 20 and 200 devices |
| A rate of 0.12 | 0, and −8 to −14 with small fleets, the wide model and the spiral |

Constants tuned on the main cases alone doubled the 4-hour loss with 200 correlated devices, so those four cases joined the search. They ended within about 10% of the earlier policy's time, on the tuning seeds. A first screening of 63 constants was useless, because one harmful perturbation dominated its variance.

## Not solved

- `correlated` and `all_slow` gained little: data that only slow devices hold still gets feedback every 40 minutes.
- The slow-only classes' loss fell by about as much as their loss at independent speeds, so the ratio on the autoencoder is still about 2.4 (replica, from separate runs).
- On the real readings with `correlated`, the speed-up over FedBuff with our own optimizer is 1.0 (12-hour target; one of three seeds missed it) and 1.1.
- Fashion-MNIST with `correlated` became slower: 3.5 / 1.9 against 5.1 / 2.7. Recency discounts the slow devices' first updates there too, which is the likely cause.
- The three terms in `dynamics.py` and the recency need the scheduled rate, so a pretrained model gains from them only after a drift. They were not tried without that condition.
- Under the demo's slowed pace (49,664 parameters, a version every 54 s), the loss at 3 h is 29% higher than before, on six seeds. The cause was not diagnosed; the new windows count versions, not the time that the policy asked for.

## On the report seeds

Commit `f7f74b6` gave 4.6 on seeds 1001 to 1005, against the retuned baselines; the earlier policy had 3.0 against the earlier ones. Those seeds had been run once before, for that report, and chose no constant. The `correlated` autoencoder also became slower: 3.6 / 2.2 against 4.5 / 2.7.

The update budget's saving fell from 5.3 to 3.8 times, and its cost rose from 7% to 22%. The target is now reached in 1.5 hours, and the budget can only throttle after it has measured arrivals: 17.8 of its 19.2 GB were uploaded in the first 80 minutes, presumably by jobs admitted before that.
