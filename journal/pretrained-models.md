# Protecting any pretrained model

## The problem

The [rate rule](policy-rate.md) passed a benchmark whose starting models were trained through the devices' own local training. Users train centrally, with Adam or SGD, for any length of time. Of 56 such starts (four tasks, seven ways to pretrain, two scenarios), 19 broke the limits of +5% for the inference weights and +50% for the training weights.

Figures are peak loss over initial loss, as inference / training weights: single runs, during development, of the simulator with plain BLAS, 2,000 devices, seed 0, `correlated` unless stated. "Adam 10,000" is that many central steps of 128 samples.

| Start | Before | Cause |
|---|---|---|
| Fashion-MNIST, SGD 1,000 | 10.9 / 12.3 | The weights still look random, so they got the full rate |
| Forecaster, Adam 1,000 | 1.09 / 1.11 | For 20 minutes only fast devices report, and their strong signal raised the rate |
| Autoencoder, Adam 10,000 | 12.6 / 22.9 | Local SGD raises the device's own loss in 80% of the jobs |
| The same with rate decay, all slow | 73.6 / 122 | The same; the rising norms then looked like drift |

The third cause had been taken for a corner case and documented as a limit. It is the usual case: at the local rate that trains the autoencoder well from scratch, 40 to 80% of the jobs end worse than they began on any central model of 1,000 steps or more. A federated model has been flattened by the same effect, and has 9%.

## Untrained or not

Half an hour of SGD leaves the singular values random, but one step moves every bias. A model now also needs one tensor that is exactly as an initializer leaves it: constant, or uniform up to PyTorch's bound. A bias-free model with normal weights has no such tensor, and takes the slow path unless `untrained_start` is set.

## Waiting for the slow devices

Check-ins are not logged, so the policy cannot count running jobs. It can see that the stalest updates are still as old as its own start. That misses a fleet with nothing between its fast and slow devices, so it also waits for four typical gaps. Together with the test above, this fixed the first two rows (1.00 / 1.01 and 1.00 / 1.02), but not the others (6.9 / 10.3).

Letting the rate grow slowly meanwhile, to 0.007, gave 1.03 / 1.65 on Fashion-MNIST in the spiral scenario. It is now limited to 0.001. Afterwards it grows twice as fast as before, to 0.05 instead of 0.02: Fashion-MNIST from SGD 1,000 reaches 428 in six hours instead of 467 (start 502; × 1000).

## Diverging jobs

| Attempt | Autoencoder, Adam 10,000 | Elsewhere |
|---|---|---|
| An oracle drops every job that raised its own loss | 1.10 / 1.36, still rising | With rate decay 1.20 / 1.44 |
| Weight falls steeply above the 40th percentile of the norms | 2.4 / 3.3 | Fashion-MNIST 1.27 / 1.64: large updates are the minority's |
| Weight falls above 3 or 4 times the median of norm / √loss; hold the model above 10 or 11% outliers | 1.00 / 1.00 | Real readings at twice the local rate 1.06 / 1.10: the suppressed devices get worse, and so steeper. Fashion-MNIST at four times the rate 1.20 / 1.31 |
| No weighting; hold above 6% | 1.00 / 1.00 | Safe in all 28 cases, but Adam 100 stays at a loss of 85 where 9 is possible, and a model that lacks the minority never learns it |
| **Hold above 6%, then a trial of the training weights that the reported losses decide** | 1.00 / 1.18 | Adam 100 reaches 12 in eight hours. The worst of 32 cases is 1.00 / 1.32 |

The wrong guess was that the diverged updates are the harm, and that a new header with the loss after training would solve it. The oracle shows that the remaining jobs are a biased sample, and the model still gets worse. When divergence is common, no weighting of the updates is safe.

The norms alone do not identify divergence either. Between the 70th and the 98th percentile, their logarithms have a standard deviation of 1.2 to 2.3 in most harmful cases, and up to 1.4 in harmless forecaster ones. Dividing by the root of the loss removes what poorly fitted data explains. It must be the loss before training: the mean over the local steps includes the divergence, and falls while the model gets worse.

A fixed limit for failing a trial did not work. At +25% on a slow average, the training weights reached 1.55. At +22% on a fast one they reached 1.52 with all devices slow, and noise ended a useful trial. The limit is now 8% plus 3.5 standard errors.

A failed trial is not repeated while the divergence lasts. Real losses vary over a day, so repeated trials would pass by chance, and the damage would add up.

Other fleets found four more faults in the guard:

| Fault | Peak | Fix |
|---|---|---|
| With mean losses reported and most jobs diverging, the median steepness was itself a diverged one | 7.0 / 12 | Measure from the lower quartile |
| 200 devices: the norms of a failed trial, still in flight, looked like drift | 12.9 / 34 | Keep the old norms while the guard is closed, and wait after a failure |
| 20 devices: the rate grew before 100 updates had arrived | 1.30 / 1.61 | Wait for 200 updates |
| Drift raised a held model's loss 8.5-fold, but its diverging norms less than 1.8-fold, and it stayed held | | A 2.5-fold loss also restarts the schedule. A second trial instead failed like the first |

## The price

- An autoencoder from SGD 1,000 (loss 28) fails its trial, because the loss rises by a fifth before it falls to 8. It stays held until the devices' rate is lowered, and the status says so.
- Without reported losses there is no trial, and new data on 6 to 50% of the devices looks like divergence. All three models that lacked the minority classes stayed held.
- Any pretrained model barely moves for the first 1.5 hours at Woodmere's delays, also after a rollback.
- A small fleet can overfit a model that was trained on more data, and no update shows it. With 20 devices, one of two seeds reached 1.21 / 2.5 in 14 hours; with 50, 1.02 / 1.34.
- Devices that report their mean loss over the job can pass a harmful trial: forecaster, SGD 10,000, 1.14 / 1.18. Comparing with the stable jobs' loss instead did not prevent that, and blocked the model that lacked the minority.
