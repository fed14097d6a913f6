# The default policy: weights and delay compensation

## The problem

Prototype measurements gave a policy about 3× faster than tuned baselines on its own task, with four faults: it destroyed a pretrained model, no fixed discount suited every fleet, its constants assumed weights near 1 and one time scale, and it divided by the buffer's own weight sum. [policy-rate.md](policy-rate.md) covers the first, and [policy-tuning.md](policy-tuning.md) the search and each component's gain.

Unless stated, figures are held-out loss × 1000 of the inference weights, from single runs of a faster replica of the simulator (a C training kernel and plain BLAS) with 2,000 devices and seeds 0 to 2. Differences under about 7% of the autoencoder's loss are noise.

## Where the time goes

An oracle in which every device trains on the current model showed that delay, not noise or the optimizer, is the limit.

| Autoencoder, at 1 h | Speed independent of data | Correlated |
|---|---|---|
| Orthogonalized step, real delays | 6.4 | 62 |
| The same with no delay | 3.5 | 3.9 |
| Tuned baseline at 12 h | 4.0 | 7.4 |

So most effort went into compensation. The default recovers only part of that gap, and the rest is why the 4× goal is missed.

## Delay compensation

The correction is gain · A · (base − θ) · B, with Kronecker factors of the update covariance.

| Change | Effect |
|---|---|
| Weight the covariance samples and the regression toward stale updates, and move the momentum's offset with each step | Correlated at 4 h: 27 to 7.4, together with a rate 40% lower. The last alone: 27 to 18 |
| Square root of the output factor | Correlated at 2 h: 16.9 to 12.9; all-slow at 4 h: 130 to 108. The output covariance is dominated by the current residuals, so it is more peaked than the curvature |
| No output factor | All-slow at 6 h: 127 against 54 |
| One gain per layer instead of one for the model | All-slow at 3 h: 339 to 149 |
| Gain multiplier fixed at 1 or 2 | 1 suits real readings (80.2 against 81.8), 2 suits all-slow (23 against 52). It now follows 1 / freshness |
| Center the signed samples | No change on the tasks. On a quadratic with a known gain of 0.1, the fit went from 0.025 to 0.100: an uncancelled mean had inflated the curvature along the error, which made convergence linear in time |

The regression is biased upward at low rates, because the movement is then caused by past noise in the same updates. That acts as extra damping, and is why the gain cannot also set the step size.

## The discount

With a fixed exponent, the wrong choice halves the speed-up (geometric mean 4.3 against 2.2, seed 0). Candidates for telling the two cases apart, between 1 and 4 hours:

| Statistic, stale against fresh | Same data | Slow devices hold their own |
|---|---|---|
| Ratio of update norms | 0.9 to 2.2 | 0.6 to 3.8 |
| Cosine of the first layer's input covariances | 0.96 to 1.00 | 0.43 to 0.75 |
| Squared distance of the mean unit updates × 100 | up to 1.2 | 1.4 to 37 |

The covariance separates best, but needs to know the first layer and cannot see a difference in labels alone. The distance of the means was chosen. Two versions of it failed:

- Averaging per-version normalized differences gave 58 where the data is the same, because the normalizer lagged the first wave of slow updates. A ratio of averages gives 3.
- Unit-length updates hid a minority that is only 30% of the slow devices (the spiral scenario): loss at 6 h was 18.9 and oscillated. Keeping norms up to three times the typical one gives 5.9, because poorly fitted data has large updates.

The threshold falls with the rate. On Fashion-MNIST with 80% slow devices, a steep discount overfits the few fast ones (390 against 371 at 5 h).

## Bursts and pace

- Trust is relative to the 98th percentile of staleness, with each version counting equally in the histogram, so 15,000 updates in four versions cannot make themselves normal. Scaling the whole step by the mean trust handles a burst that arrives alone; a normalized step would otherwise ignore any discount.
- Pacing by the slow delays alone (one version per 1/30 of the 95th percentile) was worse than blending in the fast ones: correlated at 3 h, 11.9 against 7.2. Doubling the final pace gains nothing.
- A refused update is never measured, so a fast pace could hide slow devices for good. The bound is therefore 5,000, and the pace covers `admitted_delay_seconds` from the start.
- A first update's gap was at first estimated from its delay. That made an older first update weigh more than a fresher one, so all first updates now get the same factor.
- The budget's rule for jobs past the bound first made the whole fleet wait 83 hours after an idle week, because delay runs from the base version's publication. It now needs versions to have passed too.

## What did not earn its place

| Idea | Result |
|---|---|
| Whitening by the Kronecker factors before orthogonalizing (exponents 0.25 to 1, also with the iterated KL estimate) | No gain at 0.25 or 0.5 (speed-up 2.24 with, 2.32 without); worse at 1 |
| Whitening instead of orthogonalizing | Correlated at 3 h: 10 against 7.2. Better only on Fashion-MNIST |
| Whitening on both sides of the orthogonalization | 24 at best against 3.6 |
| Handing devices a point nearer the average (schedule-free) | 17 against 4.3 at 2 h: it adds delay |
| Pulling θ toward the base models, as FedAsync does | Helps all-slow by 10%, hurts elsewhere |
| A step proportional to the direction's norm | All-slow speed-ups fell by 15 to 35% |
| A cascade of 9 moving averages instead of 20 snapshots | Speed-up 3.8 against 4.3 |
| One snapshot per octave | Early speed-up 1.76 against 1.92 |
| Loose clipping (4 instead of 1.33) | Up to 10% worse, and better nowhere |
| A separate sum per staleness band; reported losses | Not tried. The design works without reported losses, which are optional |
