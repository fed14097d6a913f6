# Protecting the served model when devices do not validate

With validation, the [gate](validation-gate.md) protects the served model and the policy takes full steps. Without it, the policy must not damage a pretrained model, and cannot tell one from a random one: no statistic of the updates did ([policy-rate.md](policy-rate.md)), and guessing from the weights made pretrained starts 0.55× as fast as the baseline.

## The distance limit

Peak served loss over the start's, in a replica of the simulator, from 13 models that the policy had trained on another seed:

| Step scale | Worst | Above +5% | Speed-up on the suite |
|---|---|---|---|
| The size of the weights | 10.6 | 13 | 1.77 |
| At most 3 × the distance from the start, weighted by the curvature, with a floor of 2% of the weights | 1.16 | 1 | 1.32, against 1.69 |
| 6 ×, and the floor is the size of an update | 1.86 | 3 | 1.52 |
| 10 × the distance of the average | 2.37 | 4 | 1.54 |

Noise adds up along flat directions, which the weighting ignores, while real progress raises the limit exponentially. We took 4 ×, and lift the limit once the reported loss has fallen by 15%, the smaller norms by half, or validation is in force. With 5 × and 13%, the simulator gave 1.33 against 1.32 without any limit, and no peak above +3%. `untrained_start=true` lifts it from the first version, which now gains little.

The 1.16 was a fleet of 40 devices that overfits.

## Very small fleets

| Five devices, peak loss | Start | FedBuff | Preconditioned | Shipped |
|---|---|---|---|---|
| `convolutional-4`, nothing reported | 0.140 | 0.234 | 0.526 | Within 5% of FedBuff's or lower |
| Autoencoder, a week, seed 0 | 0.0037 to 0.0040 | 0.0129 to 0.0140 | | 0.0053 to 0.0068, in two runs |

The mean update over the noise of so few devices did not separate overfitting from learning: a linear model with 30 devices improved threefold while that ratio was 0.02. So a fleet of up to 8 devices takes FedBuff's steps, blending into the policy's at 16. They anneal while the model stays near its start. Without annealing the autoencoder ended at 0.0105, as FedBuff did. With a smooth blend that left 0.5% of the preconditioned step, it ended at 0.0077.

**This is not solved.** Seed 2 ended at 2.5 times its start, as FedBuff did, after the gate had withheld every version for six days. A steeper dependence on the distance changed nothing.

## Diverging jobs

A centrally trained model is often sharper than the devices' learning rate allows ([pretrained-models.md](pretrained-models.md)). The guard of 0.1.0 had six states. The new one has two: it holds the served model if the first 64 updates' steepness has a long tail, trains on, and releases the model once the losses or the smaller norms have fallen.

| Fault | Fix |
|---|---|
| After a rollback it held the weights of version 0 | It holds the restored weights |
| A trend restarted the schedule, and made the damaged average the held model | No restart while the model is held |
| A cold start without losses never learned: its norms fell fast, which looks like a long tail | It is released when recent norms have no such tail and the smaller ones have not risen |

The last was found on a held-out family, which then became a development family.

## Biased updates

Local Adam with one step sends about the sign of the gradient, whose mean need not vanish at the optimum. On `mlp-2`, restarted from its own result, the served loss ended 4.7 times above its start, with no sign in the updates. With reported losses, the policy now acts when the mean of 256 losses has risen by 15% plus three standard errors. It first continues from the current average at half the rate, and returns to its best average only if the loss stays high. Returning at once raised the served loss from 0.0032 to 0.0048 on a real node: the losses are those of the training weights. If the loss stays high even on the best average, the data had drifted, and the rate restarts. **Without losses or validation nothing detects this.**

## Faulty firmware

An update is ignored if it exceeds both four times the median norm and half of the weights' norm. Clipping alone leaves a constant push. A limit on the median alone would ignore rare devices, whose updates are the large ones. With 10% and 30% of the devices uploading weights, the served loss went from 0.00387 to 0.00389 and 0.00387; under 0.1.0 it rose 8 to 14 times, and to over 100.

A first update is its own median. One faulty first upload took a linear model from loss 6 to 27,000, and the scale that the policy learned from it outlasted a rollback. Now the first two updates count only if they are below half of the weights' norm, and a rollback measures the scales anew.
