# The policy's task suite and its baselines

## Problem

The first default policy was tuned and reported on the same four tasks, with new seeds as the only held-out part. On twelve ordinary tasks it was 0.43× as fast as tuned FedBuff with Adam. A prototype that was searched on eight tasks reached 2.7× there and 0.65× on six others. A few tasks and a parameter search overfit, so the suite was built before the second policy, by someone who did not read either policy.

## Design

| Set | Cases | Cold | Speed tied to data | Outage | Drift | Use |
|---|---|---|---|---|---|---|
| Development | 38 in 11 families | 22 | 21 | 5 | 5 | Any tuning |
| Held-out | 20 in 8 families | 12 | 11 | 3 | 4 | The headline; at most three runs |
| Large | 3 | 2 | 1 | 0 | 0 | 16,000 and 120,000 devices |

The held-out families have other architectures, data and, in part, losses. This file does not name them, because the policy's designer reads it. No policy was run on them while they were written. They share the development set's training loop and its distributions of fleets, local optimizers and pretraining, and all models have fewer than 3,000 values. So they test generalization to other models, not to other fleets or to large models.

`density` was held out until it influenced the policy. Its two cases moved to the development set with the same names, local rates and baselines. A new family with one cold and one pretrained case replaced it, written and tuned without reading or running the default policy. Held-out results that include `density` are therefore from a different set. One remaining held-out family uses the data generator of `density`, with other parameters, another architecture and another loss, so it is less independent of the development set than the other seven.

- **A case's name seeds its conditions:** width, activation, loss, initialization, input and target scale, conditioning, noise, skew, local optimizer, steps, batch size, rows per device, fleet size, delays, outage and drift. Nobody picked them to suit a policy. The run's seed selects the devices and the initial weights, while the true model and the held-out devices stay fixed, so settings tuned on seed 0 carry over.
- **Each device has a fixed dataset** of 8 to 512 training rows and 8 validation rows. With fresh data in every job, a policy could not overfit, and the training loss would be as good as validation.
- **The local rate is found as a user would find it:** the best of 12 rates in 100 rounds of plain federated averaging. The case then uses 0.1 to 1 times that rate.
- **Pretraining** sees a small pilot fleet, a related domain, or everything but the rare class. It stops early on its own validation rows.
- **One reverse-mode differentiator of about 200 lines** serves all architectures, with the job as the leading axis. An architecture is then about ten lines, and one test checks every gradient against central differences.

## Cost

A first version had 10,000 to 25,000 jobs per run and took 2 to 8 s under FedBuff. A profile put 28% of the time in training and most of the rest in the ledger and the publication step, so smaller models would have gained little. Larger fleets now check in less often, and a typical run has 4,000 to 10,000 jobs and takes 2 to 4 s. A run with a buffer of one or two updates takes several times longer.

A simplified simulator for tuning was considered and not built. Its estimated gain was 2.5×, and its optimum would have needed confirmation on the real engine.

## Cases that were repaired

Each repair was made from baseline curves alone.

| Case | Fault | Repair |
|---|---|---|
| `normalized-1` | Batch normalization over 4 rows: the loss rose from 2.09 to 2.22 | At least 16 rows |
| `normalized-4` | Tuned FedBuff ended at 0.4997, from 0.4994 | Pretraining on a related domain: 1.075 to 0.522 |
| `embedding-4` | 1% of room. A stronger shift left 0.6% at the default rate, probably because one Adam step uploads only signs, which is biased for a logistic loss | A regression loss: 0.514 to 0.037 |
| `recurrent-3`, `recurrent-4` | At most about 2% of room at the default rate | Pretraining on a related domain: 15% and 18% |
| One held-out case | 3% of room | The same |

`readings-2` (7% of room) and `embedding-5` (7%) were kept, although their baselines reach a plateau by hour 4, as do those of several held-out cases. Real fine-tuning often does. Their speed-ups are brittle, so read the times to 90% and 98% beside them.

The jobs first reported their mean training loss. The protocol asks for the base model's loss, so they now report the first minibatch's.

## Baselines

All baselines serve averaged weights. The search is the pattern search of [baseline-tuning.md](baseline-tuning.md), on seed 0 and separately for hours 4 and 12. It scans the rate, moves along every axis up to a trial limit, and then moves in rate and buffer size until no neighbour is 0.2% better.

| Family | Trials on all axes, per horizon | Wins of 76 development targets | Wins of 40 held-out targets | Median loss over Adam's, development and held-out |
|---|---|---|---|---|
| FedBuff with Adam | Two passes of 24 to 36 | 74 | 31 | 1 |
| Synchronous with Adam | 10; held-out and `density` 24 more | 1 | 9 | 1.07, 1.03 |
| FedBuff with SGD | None (rate and buffer only); seven cases 16 | 1 | 0 | 1.11, 1.05 |

- Adam's best rate spans 8,000× on the development set, from 0.000125 to 1.02, and its best buffer is 1 to 64. No staleness discount is best for 32 of 76 targets. A buffer of 1, the lowest possible, is best for 8 development and 2 held-out targets.
- **One pass of the search is not enough.** The second pass also tries distant points: momentum with a doubled buffer, strong decay, strong discounts and, on the held-out set, fresh updates only. Before `density` moved, it lowered 11 of 62 development losses by more than 1%, two of them by 23% and 36%, and 6 of 38 held-out losses, by up to 11%. On the replacement family it gained at most 0.13%. Better settings probably still exist, most of all for SGD.
- Synchronous training beats Adam by 16% on one held-out case, so it cannot be left out.
- `residual-4`, `embedding-2`, `torch-1` and one held-out case had one pass of Adam, and `torch-1` has no SGD baseline. The large set has Adam alone, with 10 trials.
- **A large buffer can starve a small fleet.** A device that has contributed to the current version is told to wait until the next one is due, which for these baselines is a day. With 20 devices, doubling the buffer from 2 to 4 cut the uploads from 1,461 to 65. A 900 s interval removes that cliff. On five cases it changed the best loss by −1.1% to +2.2%, so the baselines keep the interval of a day.

On the report seeds, the best two families of each horizon compete if they were within 10% on seed 0, and the lowest loss on each seed sets the target. That favours the baselines slightly. A miss counts as 0.25; a hit that is slower than that keeps its own, lower value.
