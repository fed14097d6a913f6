# The served model under outages and heavy tails, on new tasks

## An unlabelled region goes offline

The limit is a rise of 5%. These are single runs of `python -m benchmarks.unlabelled_outage`, with the seeds 101 to 114. No rule was chosen on these runs. **One of 14 misses the limit through its outage, and one before it.**

| Task | Devices | Region | Minute | Evidence | Peak | Minutes until the census's absence |
|---|---|---|---|---|---|---|
| `attention` | 40,000 | 10% | 60 | Validation | 1.003 | Never |
| `experts` | 120,000 | 5% | 30 | Validation | 1.000* | Never |
| `experts` | 3,000 | 20% | 60 | Probes | 1.000 | 3 |
| `meter_anomaly` | 120,000 | 20% | 90 | Probes | 1.001 | 24 |
| `meter_anomaly` | 10,000 | 10% | 15 | Validation | 1.000* | 17 |
| `feeder_voltage` | 20,000 | 12% | 60 | Probes | **1.084,** before the outage | 13 |
| `feeder_voltage` | 80,000 | 6% | 120 | Validation | 1.000 | Never |
| `theft` | 60,000 | 8% | 60 | Validation | 1.000 | 34 |
| `load_signature` | 50,000 | 15% | 42 | Validation | 1.000 | Never |
| `load_signature` | 1,000 | 5% | 120 | Probes | 1.004 | Never |
| `battery_survival` | 5,000 | 10% | 60 | Validation | 1.007 | Never |
| `solar_quantiles` | 1,000 | 20% | 60 | Validation | 1.002 | 0 |
| `recurrent` | 30,000 | 10% | 60 | Validation | **1.168** | 33 |
| `recurrent` | 2,000 | 10% | 60 | Validation | 1.000 | 3 |

\* No version had been served before the outage. The runs end about an hour after its start.

### Attempts for regions with indistinct updates

Of 22 runs on development tasks, one failed: `bearing`, with 20,000 devices, 10% and seed 23, rose by 27.5% at minute 35 of the outage. Its clusters explain 10% of the variance of "is in the region", against 24 to 98% where the census noticed the outage. I replayed these runs' panels and check-ins offline, and built none of the following.

| Test | Result |
|---|---|
| Hotelling's test of "has made contact" on the signatures, without clusters | 3 to 4 standard errors on `bearing`, where runs without an outage reach 3. Nothing on `deep`, `gated` or `tokens` |
| Suspecting clusters at 0.9 times the others' contacts, instead of 0.4 | `bearing` is suspect from about minute 30, but false suspicions grow, with scores of up to 10 |
| The fleet's rate of check-ins | Admission moves it by 30% within 20 minutes |
| The share of the devices that return within 15 minutes of their wait's end, which would need logged waits | It falls from 83 to 70% for a region of 10%, but also drifts from 92 to 82% before any outage. It shows nothing for 15 minutes, and cannot tell a harmless outage |

In a large fleet, a panel device has had one job, on nearly untrained weights, and waits 20 to 80 minutes between contacts. More jobs for the panel, or a served model that lags by half an hour, would supply the evidence. Neither was tried.

## Every candidate is 8% worse

The limit is 1 run in 40. Most devices gain 10%, and those with the largest losses get worse. These synthetic runs call the gate's reviewers directly, with new seeds. An asterisk marks a tail that [the fix](bugs/trials-ignore-the-variance.md) did not use.

| Probes: runs of 80, with four trials each | Gradients | Local Adam | No losses |
|---|---|---|---|
| A fifth has 8 times the loss | 0 | 2 | 0 |
| A tenth has 25 times* | 0 | 0 | 0 |
| One in 20 has 60 times | 0 | 0 | 0 |
| One in 30 has 40 times* | 1 | 2 | 1 |
| One in 50 has 100 times | 2 | 2 | 1 |
| Weibull* | 0 | 0 | 0 |

A gain of 10% was served in at least 18 of 20 runs of each cell, after 65 to 920 probes on average.

| Validation: runs of 40, with six trials each | 3,000 devices, from the start | After three large gains | The same with 500 devices |
|---|---|---|---|
| Weibull* | 0 | 0 | 0 |
| Pareto | 0 | 0 | 0 |
| One in 30 has 40 times the loss* | 0 | 0 | 1 |
| One in 50 has 100 times | 0 | 0 | **2** |
| One in 100 has 150 times* | **2** | 1 | **12** |

A gain of 15% was served in 9 or 10 of 10 runs with 3,000 devices, and in 7 to 9 with 500. The last cell has only about five devices that hold the loss.

## Faulty firmware without losses

The earlier failure, `siamese-1` with reversed updates and seed 22, now peaks at 1.00. But of the seeds 22 to 41 without any loss, two peak at 1.13 and 1.14 (`measure_protection` in `benchmarks/validation.py`, five hours, 300 devices). Each trial accepted its candidate as harmless without a significant gain, from 56 and 120 probes. The slopes were biased, so more probes would not help.

**Attempt, not shipped.** Without losses, a trial of probes accepted only a significant gain.

| | Before | With that rule |
|---|---|---|
| Those 20 runs: peaks above 1.05 | 2 | 0 |
| Their mean final loss, over the first | 0.453 | 0.470 |
| 20 held-out cases without a fault, seed 51: final loss | 1 | 0.93 to 1.07 |

It was written after reading those two trials, and no further faulty runs checked it. It also failed two cases of `test_busy_cohort_without_sampled_probes_has_not_departed`, at 4 against a required 5. No narrower rule was tried.

## A slow rise under trusted slopes

`SlowSignFleet`'s updates keep showing a gain beyond the optimum. Three rules restricted trusted slopes unless the updates are known to be gradients. **None was shipped,** because each only moved the failures to other seeds. These are the seeds 0 to 31, with 300 versions each.

| Trusted slopes may accept | Peaks above 1.05 | Highest | Mean peak | Highest best loss of a run |
|---|---|---|---|---|
| As shipped | 2 | 1.087 | 1.031 | 1.008 |
| Only while the loss level is not above its reference | 3 | 1.087 | 1.032 | 1.008 |
| Only if the probes' pooled losses fall | 2 | 1.074 | 1.021 | 1.054 |
| Never | 5 | 1.060 | 1.020 | 1.054 |

## The testers' scripts

All 53 scripts of the served model's earlier bugs passed, in one run each or two, on builds that lacked the last one or two small changes of the gate.
