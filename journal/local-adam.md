# Local Adam

## Problem

A new Adam optimizer with a few steps uploads about the signs of its gradient. Their mean follows the median gradient, which favours ever larger logits. The policy answered with a radius up to nine times smaller. That was too slow: `embedding-4` ended at 1.17 times plain FedBuff's loss, which breaks M2, `gated` at 1.18 times the tuned baseline's, and three of the four scale cases with local Adam were slower than the baseline.

## Causes

- **`embedding-4`:** the candidates ended at 0.84 times plain FedBuff's loss, and the gate's probes served them one to two hours late. The candidates had no margin for that.
- **`gated`:** the candidates were slow, at 1.14 times the baseline's six-hour loss in hour 4, and 0.90 in hour 8.
- **`bearing`, at a larger radius:** the radius follows a block's scale, so the bias fed its own growth. In eight hours the last layer grew 9 times and the last normalization's bias 17 times. Dividing the logits by 2.5 took the loss from 1.33 to 0.95 times the target, so the rise is overconfidence.

## Options

The figures are candidates' losses over the baseline's six-hour loss, from a float32 copy of the policy, on seed 1 unless two are given. `gated` varies by 20% between similar variants. s is kurtosis / 3, about 0.5 here.

| Change | `bearing`, hours 2 and 6 to 8 | `gated`, hours 2 and 5 to 8 |
|---|---|---|
| Radius · s², as before | 1.03, 1.07 | 1.81, 0.90 |
| Radius · s, and the step divided by variance^⅜ | 0.94, 1.33 | 1.17, 0.88 |
| That, with each update times its loss | 0.92, 0.94 | 3.29, 0.67 |
| That, without losses, and the radius from the initial scale | 0.98, 0.93 | |
| Instead, a decay of all weights by 5% of the step | 0.93, 1.09 | |
| Instead, a tenth of the radius for vectors, and the plain step · s³ | 0.92, 0.87 | |
| The whole radius, a fifth for vectors | 1.11, 1.35 | 1.11, 1.14 |
| That, from the initial scale | 0.99, 0.99 | 1.04, 1.03 |
| That, with the decay of noise growth in all matrices, over variance^0.2; seeds 0 and 1 | 1.02, 1.01; 0.95, 0.92 | 1.42, 1.11; 0.92, 1.00 |
| The same, but vectors at the whole radius | 1.01, 1.06; 1.04, 0.92 | 1.04, 0.79; 0.76, 0.76 |
| **A decay of 0.6 steps instead,** over variance^⅜ | 1.05, 0.92; 0.96, 0.91 | 1.06, 0.65; 0.85, 0.58 |

Loss weights need reported losses, and made `gated` three times worse at first. No header shows a value's magnitude, so the server cannot undo the signs otherwise.

On `embedding-4`, the last row ended at 0.060 without the gate and at 0.110 behind probes, against plain FedBuff's 0.077. Twice the radius gave 0.128 without the gate, and half 0.054: a window of few signs is noise that does not shrink near the optimum, and probes refuse noisy candidates. The radius now falls with the root of the update count below 100, and the exponent is 3/16. The same rule for SGD gained nothing on ten small cases.

With small signs far from the optimum, the plain step · s was slower than FedBuff's step. It is now whole while the updates agree.

## Results

| Served model | Before | After |
|---|---|---|
| `embedding-4` with probes, over plain FedBuff's loss | 1.17 | 0.85, 0.80, 0.80 on three seeds |
| The sparse task of `test_local_adam.py`, the same | 1.38 | 0.49 |
| `gated`: speed-up at hour 6, and final loss | 0.82, 1.18 | 1.35, 0.78 |
| `bearing`: the same | 1.39, 0.97 | 2.81, 0.95 |

The bias remains. The candidates of `mlp-2`, whose jobs are one step on eight rows, are best after about five hours and then rise by 2 to 3%.
