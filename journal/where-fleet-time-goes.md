# Where fleet time goes

The run is `convolution-correlated` in the simulator: 120,000 devices, 2 jobs per second, validation, seed 1, at 0998d574.

```sh
python -m experiments.fleet_time convolution-correlated 1 validation --phases
```

The served model reaches the tuned baseline's six-hour loss after **92 minutes**, and the baseline after 360. **The least possible is about 20 minutes:** the target needs the minority's classes, and no device that has them trains for less than 20 minutes ± 20%. That counts one round trip, and no algorithm is known to need only one. 92 minutes are about 2.3 of those devices' median round trips, and 49 lags of the fast loop.

| Phase, in seconds | Median | 90% | Last | Part of the fast loop's lag of 112 s | Why the last are last |
|---|---|---|---|---|---|
| Wait for an admitted check-in | 464 | 4,647 | 6,455 | 0 | The job rate. It delays no update |
| From a version's publication to its first job | 0.2 | 1.1 | 3.9 | 0 | Chance |
| From the base version's publication to the job's start | 2.7 | 12.4 | 28 | 7.7 | **The interval between versions** |
| Download and validation | 0.4 | 2.4 | 197 | 1.0 | A validation before the job |
| Training | 189 | 2,236 | 4,249 | 31.4 | Slower devices |
| Upload delay | 4.6 | 32 | 2,487 | 8.0 | The network's heavy tail |
| Wait in the buffer | 4.5 | 13.2 | 28 | 7.1 | **32 updates take 16 s** |
| Stay in the recent window | | | | 57 | **The window waits for about 100 updates** to average their noise |
| Lag of the inference average | 221 | 397 | 442 | | 8% of the age, by its definition |
| Age of the served version | 1,073 | 3,665 | 4,313 | | The first trials wait for slow devices. At the target it costs 2 minutes |

The coordinator's own waits are 15 s of the lag. Half of the lag is the wait for enough updates, which the job rate sets.

## The gate, by what the devices report

Minutes to the target, for the served model and, in parentheses, the candidates. The baseline takes 360 to 366.

| Case | Validation | Losses | Nothing |
|---|---|---|---|
| `convolution-correlated` | 92 (90) | 96 (93) | **Over 480** (92) |
| `keyword-correlated` | 184 (172) | 198 (192) | 264 (198) |
| `residual-independent` | 258 (250) | 295 (289) | 299 (293) |
| `softmax-independent` | 152 (146) | 214 (208) | 222 (201) |
| `tokens-mostly_slow` | 124 (118) | 122 (119) | 157 (125) |
| `density-correlated` | 142 (135) | 129 (125) | 137 (125) |

With validation or losses, the gate's delay is 2 to 7%. Probes also slow the candidates, by 11% on average. Without losses, the delay is 2 to 33%, and in `convolution-correlated` the gate refused candidates with losses of 1.45 and 0.97 against a served 2.19.

## The jobs are not spread evenly

The admission's count of check-ins starts at 0, so 7,766 jobs start in the first five minutes instead of 600, and the rate then stays 10 to 25% low for two hours. The baseline gets the same jobs.

## Designs against the largest terms

Scores are speed-ups of candidates, from a float32 copy of the policy that was not kept, on seed 1 unless stated. `experiments/two_loop_levers.py` has `pulse_jobs` and `deflate_step`, rewritten for the product. Compare only within a row. One case varies by about 10% between similar variants. **None was shipped.**

| Term | Design | Cases | Before | After |
|---|---|---|---|---|
| The interval and the buffer | 12 updates per version instead of 32 | 8; the other 10 | 2.61; 3.95 | 2.73; 3.92 |
| | 4 updates, and half the least interval | 8 | 2.61 | 2.67 |
| The window | 12 updates, and half the noise count | 8 | 2.61 | 2.57 |
| | Jobs start in pulses, 80 s apart, so that a step's updates share their base | 8 | 2.61 | 2.29 |
| The first minutes' jobs | All of the surplus, or all but 1,500, spread over 90 minutes | 8 | 2.50 | 2.38, 2.42 |
| | A rate that grows as time^0.4, with the same total | 8 | 2.50 | 2.06 |
| Training time | Ten times the chance of a job for devices known to take under 2 minutes. The extra jobs count only in the fast loop | 6 | 2.85 | 2.76 |
| Steps per lag | A quadratic model across blocks: the step is shortened along the 16, 128 or 384 largest components of recent updates | 6 | 2.14; 2.17 at 1.5 times the radius | 2.16, 2.21, 2.46 |
| | The same for the update, before its orthogonalization; 128 | 6 | 2.46 | 2.41; 2.74 for the step instead |
| | Training weights that lead by a further half step | 8 | 2.61 | 2.50 |
| | Normalized rows and columns of the step; a step divided by variance^0.15; eight covariance samples | 8 | 2.61 | 2.61; 2.49; 2.62 |
| All | The best of 9 factors in a regression over 160 runs: a radius that grows with the noise share, and momentum 0.78; seed 2 | 16 | 2.85 | 2.80, 2.82 |

- **The quadratic model is the only gain,** 5 to 15%, on fleets whose devices have the same data and on `density`. It needs hundreds of model-sized vectors, where the state may have ten. With 16 it gains nothing. Two confirmation cases were among its six, and one setting diverged. In the product, `deflate_step=128` at 1.5 times the radius took `density` from 2.90 to 3.72 and `clicks` from 1.36 to 1.67; the radius alone can explain the second.
- **Wrong guess:** the first minutes' surplus looked wasted on an untrained model. It buys about 190 versions in nine minutes, and spending it later is slower.
- **Wrong guess:** the regression promised 3.3 ± 0.8% and 2.4 ± 0.8% for its two factors. Neither held on another seed. An earlier design with 20 factors was too noisy to read, because runs diverged.
- Twice the share of probes did not shorten the gate's delay in nine cases without losses.

### A hold that the admission caused

The gate holds the served model after a sudden drop of check-ins. The admission's first waits return together, and the rate then falls by 27% between minutes 55 and 70. That held `autoencoder-correlated` and `keyword-correlated` for 30 minutes, just before the first one's target. A drop must now also be 15% below the previous window. In 48 runs of eight hours, false drops went from 20 to 7 with totals 15 s apart, and from 20 to 0 with 20 s. An outage of 30% of the fleet was still found in 32 of 36 runs, and one of 18% in 15 instead of 19.

## The same total of jobs, spent earlier

At 2 jobs per second the policy needs 21 to 85% of the baseline's jobs until the target, so it can spend them faster. These are served models on the 18 development and confirmation cases, with validation, on seed 1. **The baseline stays at 2 jobs per second, so only the first row compares equal rates.** The other two stop 18 minutes after the target, and do not check the hold of two hours or the worst class.

| The policy's job rate | Speed-up | Worst | Jobs until the target, over the baseline's | Cases above 1 |
|---|---|---|---|---|
| 2 per second | **2.78** | 1.26 | 0.21 to 0.85 | 0 |
| 4 per second | 3.95 | 1.83 | 0.24 to 1.12 | 2 |
| Its own default | 5.5 | 2.2 | 0.36 to 1.97 | 8 |

FedBuff was not run or tuned at the higher rates.

## What stands in the way of 4×

1. **The job rate,** where slow devices have the same data as fast ones. Half of the lag is the wait for enough updates. With the policy's own rate, `residual-independent` went from 1.3 to 3.2, and `softmax` from 1.7 to 4.3. The one optimizer that gained there needs 13 to 38 times the permitted state, for 15% or less.
2. **The slow devices' round trip,** where only they have some data. More jobs gain nothing: `convolution-correlated` takes 96, 95 and 103 minutes at the three rates, and `forecaster-correlated` 114, 110 and 112. That is under three round trips of about 40 minutes. `autoencoder-all_slow` takes 164 to 184 minutes, or about four. Only shorter jobs can change that, and the benchmark switches deadlines off.
3. **The gate without losses.** With its later changes, and at one or two times the share of probes, seven cases were served 1 to 24% after their candidates, and `autoencoder-correlated` and `forecaster-correlated` 24 to 95%.
4. **The validation of heavy-tailed losses.** In `gated-mostly_slow`, the gate accepted nothing from minute 113 to 400, while the candidates fell to 0.041 against a served 0.0565. Several of those trials showed a gain of 2 to 3.2 standard errors, but only with large reports limited. [The pooled unlimited mean](gate-stalls.md#why-the-pooled-test-does-not-accept) showed none. The case ended 3% above the baseline, after 32% below in an earlier build. It is not fixed.

The coordinator's own waits are not among them: versions of 4 updates instead of 32 gained 2%.
