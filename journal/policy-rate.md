# The default policy: a rate that spares a pretrained model

## The problem

An orthogonalized step has the same size whatever the gradient. In prototype measurements it took a pretrained model from loss 2.8 to 77–114 in five minutes. A cold start needs steps of about 5% of the weights, while a precise autoencoder's loss rises by half after a coherent movement of a few percent. The policy must tell these apart from headers and sums, in any unit, and possibly 40 minutes before any feedback.

Figures are peak loss over initial loss, as inference / training weights, from single runs of the replica described in [policy-design.md](policy-design.md).

## Attempts

| Attempt | Result |
|---|---|
| Step = update norm / fitted curvature | Dropped after measuring: at low rates the fitted curvature was up to 30 times too large, or zero |
| Rate from the signal, the mean cosine between updates (cold start 0.07 to 0.4, pretrained 0.002 to 0.014) | Safe on two tasks. Autoencoder: 7.9 / 13.7 correlated, 48 / 58 all-slow |
| The same with a steeper map and a lower floor that ramps up | 1.04 / 2.0 at best, and 12 / 21 with nearby constants. The policy's own overshoot raises the signal, which raises the rate |
| Allow that only while updates confirm the movement | All-slow still 16 / 73. A 1% excess loss in the stiffest direction gives a signal of 0.02, while progress in flat directions keeps the confirmation positive |
| A hard threshold, and a ramp of 1.5× per version | An unaveraged Adam checkpoint has a signal of 0.16, the same as untrained Fashion-MNIST: 2.3 / 3.6, and 9.4 / 30 all-slow |
| **Restart only for random-looking weights or a jump in the norms; otherwise a slow feedback rate** | That checkpoint: 1.00 / 1.04. Pretrained autoencoder with stable local training: 1.00 / 1.01 |

The wrong guess was that some statistic of the updates separates a cold start from a slightly perturbed good model. None did. The weights do: the concentration of their singular values scores −4 to 6 for random initializations, and 94 or more in the first layer after Adam pretraining. Half an hour of plain SGD scored 6 at most, so the test also requires agreeing updates within the first few dozen versions.

Drift is recognized by the geometric mean of the norms. The clipped arithmetic mean reacted too late for the autoencoder (the model had already adapted in the stiff directions), and its noise caused false restarts.

## Later faults

| Fault | Cause | Fix |
|---|---|---|
| A PyTorch model with BatchNorm stayed at accuracy 0.41 | The header norm included running statistics 100,000 times larger than the parameters' change, so the noise floor hid the signal | Estimate the parameters' share from the sums, and average the statistics with the inference weights: 0.99 after about 16 versions |
| After a drift at version 42 of a pretrained model, the inference loss was 0.68 while the training loss was 0.20 | The averaging window followed the current rate alone | A confirmed strong signal shortens the window, which then regrows slowly: 0.23 at the same version |
| With 16,000 devices, a pretrained Fashion-MNIST model reached 1.24 / 4.4 | For 20 minutes only fast devices report, and they confirm a movement toward their own classes | Growth waits for 1.5 times the slowest staleness, and the feedback rate has a limit: 1.01 to 1.03 / 1.1 to 1.5 |
| The demo, whose settings slow the pace about sixfold, ended at loss 7.9 to 10.6 (× 1000) | Staleness in versions was low, so the step was twice the usual one. Model width was the wrong guess: at the normal pace, the wider model prefers the same rate | Freshness counts the versions that the policy asked for: 3.5 to 4.1 |
| No single rate suited both the autoencoder and the real readings | A close fit needs finer steps | Scale by (norm / peak norm)^0.4. Independent at 1.5 h: 5.4 to 4.6; 30 minutes after drift: 9.2 to 6.5; all-slow at 3 h: 79 to 107 |

These rules still damaged centrally and lightly trained models; [pretrained-models.md](pretrained-models.md) has what was added.
