# Tuning the baselines

## Problem

A speed-up over a badly tuned baseline means nothing. In the prototype measurements, the best buffer size often sat on the lower bound of its grid, CA2FL and FedAsync had 16 trials each, and giving the baselines the same averaging alone cut the candidate's gain from 5.2 to 3.3 times in one scenario.

## Method

FedBuff with Adam has eight parameters. Three values of each would be 6,561 runs of 12 s for each of 24 cases, and random search has edges too. The tuner is a pattern search instead: it moves along one axis for as long as the loss falls by 0.2%, so rates, buffer sizes and deadlines have no edge. Two diagonal moves follow the valleys in which the best rate rises with the buffer size and with the decay. Several starts cover minima that no path connects, such as applying only fresh updates.

The objective is the highest loss during the two hours after the horizon, not the loss at one time, so an oscillating configuration cannot win by luck. Hours 4 and 12 are tuned separately, on seed 0 with 2,000 devices.

## Results

Held loss × 1,000 from hour 12, on the tuning seed. The best published family is bold. † marks a search that the trial limit stopped, and an empty cell a family that was not run. `benchmarks/policy/builtin/tuned_baselines.json` has every configuration.

| Case | FedBuff Adam | Synchronous | FedBuff SGD | FedStaleWeight | CA2FL | FedAsync | FedBuff orthogonal |
|---|---|---|---|---|---|---|---|
| autoencoder, independent | **3.62** | 3.98 | 6.6 † | 8.93 † | 8.34 † |  |  |
| autoencoder, correlated | **7.21** | 40.8 | 16.6 † | 35.3 † | 30 † | 63.1 † | 5.3 |
| autoencoder, mostly_slow | **4.72** | 5.12 | 11.4 † | 61.6 † | 61.5 † |  |  |
| autoencoder, all_slow | 46.8 † | **27.9** | 87.1 † | 65.3 † | 102 † |  |  |
| autoencoder, outage | **3.74** | 4.16 † |  |  |  |  |  |
| autoencoder, drift | **3.84** | 4.24 † |  |  |  |  |  |
| forecaster, independent | 29.8 | **29.4** | 34.8 † | 31.1 † | 33.3 † |  |  |
| forecaster, correlated | 38.3 | 65.2 | **38.1** | 61.1 † | 61.3 † | 99.4 † | 33.7 |
| forecaster, mostly_slow | **33** | 33.2 | 39.8 † | 85.8 † | 85 † |  |  |
| forecaster, all_slow | 78.8 † | **65.9** | 105 † | 86.6 † | 104 † |  |  |
| forecaster, outage | **29.9** | 30.4 |  | 33.7 † |  |  |  |
| forecaster, drift | 42.2 | **42.1** |  |  |  |  |  |
| fashion, independent | 369 | 397 † | 387 † | **361** | 369 |  |  |
| fashion, correlated | 434 | 1,671 † | 542 † | **433** | 508 † | 908 † | 377 |
| fashion, mostly_slow | **380** | 437 † | 441 † | 655 † | 726 † |  |  |
| fashion, all_slow | 667 † | **589** | 738 † | 685 † | 989 † |  |  |
| fashion, outage | **355** | 412 † |  | 362 |  |  |  |
| fashion, drift | **370** | 410 † |  | 387 |  |  |  |

The last column uses the default policy's server optimizer and sets no target.

## What we learned

- A first pass of 36 trials was not enough. A second pass from its winners lowered the correlated autoencoder's targets by 17% (hour 4) and 14% (hour 12), and the all-slow one by 13%. The default limit is 60, and each result says whether its search converged. A third pass continued every stopped search within 6% of its case's best, with up to 100 trials, and lowered those by up to 9%. Families further behind remain under-tuned.
- The winners use buffers of 1 to 32 updates, a version every few seconds, unless they are synchronous. Adam's second-moment decay is often best at 0.5 to 0.9, far from the usual 0.999.
- No family wins everywhere. Synchronous FedAdam wins when all devices are slow, and is far behind where only slow devices hold some classes.
- FedStaleWeight was expected to lose everywhere, and won on correlated Fashion-MNIST. Its search went to a buffer of 1 or 2, where normalized weights do almost nothing: it is Adam with no discount and a low rate. The FedBuff search had missed that minimum, and now has a start near it.
- Plain SGD was expected never to beat Adam, and does on the correlated forecaster, at a server rate of 8.
- Fashion-MNIST with independent speeds is no better at hour 12 than at hour 4, so times to its final target are mostly noise.
- FedAsync is over twice the best loss in all three correlated cases above and costs four times as much to simulate, so it was left out of the other scenarios.
