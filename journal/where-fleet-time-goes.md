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
