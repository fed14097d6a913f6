# The default policy: tuning, and each component's gain

## Method

The simulator takes about 40 s per run of the default policy, too slow for a search. Experiments used a replica with the same tasks and devices, a C training kernel and plain BLAS (3 to 5 s per run), on seeds 0 to 2. The benchmark's seeds, from 1001, were first run after the constants were fixed. The same four tasks and six scenarios served for tuning and for the report, so only the seeds are held out. Of the robustness variants, only small fleets influenced a constant.

| Search | Outcome |
|---|---|
| CMA-ES over 36 constants, 20 generations of 26, four random cases per generation | Useful for directions: no discount for correlated data, a faster pace, a short covariance window |
| A second search over 27 constants, 14 generations | Better on the usual cases, but worse with 100 and with 10,000 devices. Run-to-run noise of 7% exceeded most gains, so it was stopped |
| Changing one constant at a time on 8 to 14 cases | Found what the searches had missed: twice the rate suited nearly every 2,000-device case |

The replica's speed-ups were too hopeful: a geometric mean of 4.3 for the 12-hour targets. It chose the discount by scenario, divided 12 hours instead of the baseline's own time to its target, and used targets that a second tuning pass lowered by up to 17%.

## Each component's own gain

Held-out loss × 1000 at 4 h with one component removed and nothing retuned; replica, seed 2, one run each. All-slow runs vary by about 30% between seeds.

| Removed | Autoencoder, correlated | Autoencoder, 80% slow | Autoencoder, all slow | Fashion-MNIST, correlated | Real readings, independent |
|---|---|---|---|---|---|
| Nothing | 6.3 | 4.5 | 46 | 383 | 70.7 |
| Delay compensation | 36.0 | 5.1 | diverged | 737 | 72.1 |
| The same, at a quarter of the rate | 11.0 | 8.8 | 100 | 424 | 73.8 |
| Orthogonalization (normalized step instead) | 9.7 | 8.1 | 129 | 414 | 74.1 |
| Adaptive discount: always steep | 10.8 | 4.1 | 44 | 580 | 70.3 |
| Adaptive discount: always flat | 6.0 | 5.8 | 54 | 391 | 71.8 |
| Participation | 7.6 | 4.4 | 44 | 397 | 70.7 |
| Clipping | 6.0 | 5.1 | 102 | 383 | 71.1 |
| Momentum | 13.6 | 5.7 | 34 | 415 | 72.0 |
| Step by freshness | 5.8 | 4.4 | 144 | 378 | 71.1 |
| Weight decay | 6.1 | 4.7 | 63 | 393 | 70.8 |
| Inference averaging | 6.2 | 7.6 | 38 | 385 | 72.4 |

The rate rule and the norm factor are measured in [policy-rate.md](policy-rate.md), and trust by the benchmark's bursts. The adaptive discount is never the best of the three, and never far from it; each fixed one loses badly somewhere.

## Averaging for the baselines

The default policy averages over about 8% of the training time, and the baselines were tuned with 6% and a limit of 30 minutes. The 56 leading configurations were run again with 8.5% and a limit of three hours. The median loss did not change; 24 improved, and keep that setting.

## The full-scale baseline

A 14-hour run with 120,000 devices and 49,664 parameters takes over half an hour, so FedBuff with Adam was tuned in the replica: 32 trials with 20,000 devices, then 5 at full scale. It needs a far smaller rate than with the small model, and several trials diverged. The best rate for the 12-hour target was the highest tried at its buffer size, so its neighbours were then run in the simulator, on seed 0. None was better. No other family was tuned at this scale.

| Change | Held loss × 1000 from hour 12 |
|---|---|
| None: rate 0.0004, buffer 128, exponent 0.6 | 4.27 |
| Twice the rate | 8.67 |
| Twice the rate and the buffer | 4.65 |
| Exponent 0.3 | 8.56 |
| Exponent 0.85 | Stopped at hour 8, at 6.13 against 5.06 |

## Later changes

The constants above gave a speed-up of 3.0 on the report seeds, at commit `7bed36f`. [policy-speedup.md](policy-speedup.md) has the search that followed, on other seeds. The ablations here predate it.
