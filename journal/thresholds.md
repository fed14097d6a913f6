# A threshold for each served version

## Problem

A report had one loss per model. In a trial as a new user, the loss fell by 89% while recall fell from 1.8% to 0.6%, and a threshold for 1% false alarms gave 6.4% on a later version. The target was 0.7 to 1.4% on held-out meters, on every version. The figures are from `benchmarks/thresholds.py` unless they name another source.

## Where the evidence comes from

A trial of losses ends after 12 to 64 reports. A 1% quantile with a relative error of 0.1 needs 10,000 independent rows, and false alarms cluster in a few households: with 16 rows per device, the built-in tasks needed 1,600 to 3,900 devices.

| Option | Result |
|---|---|
| Serve at once, and send the threshold later | Not built. Every version would be unusable at first |
| A separate kind of trial, as for a release's stages | Not built. It would repeat the gate's weights, budget and data cap |
| **Keep the gate's trial open** | One call in `serving/trials.py`. The first version is served after 1.5 to 2.8 hours, and later ones over an hour apart |

Thresholds are stored by the weights' digest. Rollbacks, aborts, pins and imports then need no code, and other weights cannot get one. Keeping the first version's threshold gave 0% false alarms on every later version in four runs.

## Bins

| Option | Rate for a requested 1%, on 500 devices with 500 rows each |
|---|---|
| The top bits of the float32, halved in resolution until 32 bins are occupied | 0.13% for normal logits, 0.65% for probabilities, 0.89% with an offset of −100. Scores near 0 take all the bins |
| **The top 20 bits, in 32 ranges that each hold a small share of the scores above** | Within 0.9 to 1.1% for those, and for scales of 1e-20 and 1e20 |

The first design was exact up to 32 rows, so the simulator, which has 16, would never have shown its error. The C client joins ranges as scores arrive and Python after a sort, so their histograms are equal only up to 32 distinct bins.

## Absurd devices

Normalizing each device's counts makes their size irrelevant. It does not stop 1% of the devices from putting all their scores at the top, so up to 2% are removed if their median exceeds a high quantile of the others. That quantile was chosen on 528 Swiss households (ResidentialEnergyConsumption, by Hopf, Weigert, Weinig and Staake), with the error of 16 principal components as the score. Samples of 4,096 were drawn from them with replacement, and measured on all of them.

| The others' quantile | Lowest, median and highest rate |
|---|---|
| A tenth of the rate | 0.99, 1.24, 1.61%. It removes real households |
| **A hundredth** | 0.75, 1.00, 1.33% |
| A thousandth | 0.80, 0.95, 1.35% |

Dividing each household's scores by their median gave 0.86 to 1.19% from at most 3,008 devices, even with the first rule.

## Failures

- **Late reports.** The first held-out runs gave 0.78 to 1.37% in four scenarios, and 1.12 to 1.75% in `radio_window` with seed 15. The gate counts a request as lost after 15 minutes, and the devices that answer within an hour have their own data. Waiting an hour for all but 2% gave 1.04 to 1.17% there, and delays each version by up to an hour. The manual's runs use new seeds, but that scenario is no longer unseen.
- **Waiting for the whole fleet.** Devices that return from days offline keep appearing, so a fleet of 4,000 decided nothing in four hours at an error of 0.11. A trial now stops when its requests stall. It aims for 0.1 and accepts 0.125.
- **Reviews.** The gate's schedule reviewed one large trial about 60 times, so reviews now follow a growth of 40% or an eighth of the duration. The last review of 3,863 reports took 1.1 s with histograms as tuples, and 0.4 s, under a profiler, as packed integers.

## Open

- Fleets of 1,200 with 16 rows per device and 30% offline had errors near 0.14, and 12 of 13 candidates were withheld. With 20,000 devices the limit of 4,096 requests is barely enough. Asking devices in proportion to their gaps would equalize the weights, and the served version's known threshold could be a control variate.
- The built-in tasks' recall at one threshold for 1% is under 2%, so they test the rate and not the worth of a detector.

## The rules in release 0.4.0

A candidate that the losses accept stays on trial until it has a threshold, which takes up to 4,096 devices and, at 1%, at least 400 or nearly the whole fleet. It waits four times `validation.report_timeout_seconds` for all but 2% of them. Those validations count in the gate's budget, so versions are served less often. Devices count equally, whatever their number of scores. Up to 2% are ignored as outliers, if their median exceeds the others' threshold for a hundredth of the rate.

| Case | Result |
|---|---|
| The gate accepts a version | It has its threshold from its first check-in, in each channel |
| Too little evidence | The candidate is withheld as `no_threshold`, devices keep the served version, and status says what is missing |
| A rollback, pin, abort or import | The weights have their own earlier threshold. Those of the last 128 accepted models are kept |
| Weights without one: the initial model, or a rollback or pin to a version that was never accepted | They are served **without a threshold** until the next trial supplies it, which needs a new candidate and unpaused uploads. Such a version cannot be promoted to a canary stage |
| The rate changes | The served weights keep their threshold until that trial replaces it |

## False alarms of served versions

False alarms of every served version on 10,000 held-out meters, for a configured 1%. The task is the forecaster with injected anomalies and 16 rows per validation, on the virtual clock. The estimator was designed on the autoencoder, and corrected on another seed of `radio_window`.

```sh
python -m benchmarks.thresholds correlated 23 --set duration_seconds=36000 \
  --set "task={name='forecaster',options={hidden_size=32}}"
```

| Scenario, seed | Devices | Policy | Hours | Versions | `no_threshold` | False alarms | Validations |
|---|---|---|---|---|---|---|---|
| `correlated`, 23 | 4,000 | Default | 10 | 6 | 0 | 0.83 to 1.11% | 12,237 |
| `independent`, 24 | 4,000 | Default | 10 | 5 | 0 | 1.01 to 1.22% | 10,432 |
| `mostly_slow`, 25 | 4,000 | Default | 10 | 4 | 1 | 0.92 to 1.07% | 13,122 |
| `radio_window`, 21 | 4,000 | `fedbuff` | 14 | 6 | 0 | 0.83 to 1.05% | 14,619 |
| `correlated`, 22 | 20,000 | `fedbuff` | 8 | 5 | 1 | 0.83 to 1.22% | 27,673 |

`fedbuff` had a buffer of 100. The first version was served after 1.5 to 2.8 hours. Recall was under 2%, so these runs test the rate and not the detector.

## The tutorial's detector

The built-in tasks could not show a useful detector, so the tutorial has its own: 300 meters with 64 rows each, on three real nodes. Recall at 1% went from 0.15% to 100%. The first two runs gave 1.13% and **0.68%** false alarms on 200 held-out households. The second is just outside the target, but alarms cluster in a few households, so 200 do not measure the rate to that precision. The tutorial now measures 4,000, and its test, which no seed fixes, allows 0.5 to 2%.
