# Without validation, a pretrained model got up to 20 times worse

**Found by** an independent tester (a model), model. **Partly fixed.**

**Symptom.** 21 of 27 built-in pretrained starts were served more than 5% above their starting loss.

**Cause.** The policy served the average of its training weights without evidence. It took dozens of steps before slow devices had reported, and its test for an improvement fired on noise.

**Fix.** `fedpace-3` serves a window's average only once the losses of every speed class bound it within 5%; the manual of release 0.3.0 has the rules. That replaces the reversal and the divergence hold. The status gives the cause of a hold.

## Results

docs/reference/performance.md has the current figures. These are of the first design: the 27 pretrained starts, eight hours, seed 2; the design used seed 1. To save time, the policy's matrix products used ordinary floating point.

| Task | Devices report | Runs | Worst peak over the start | Runs above 1.05 | Worst final loss over FedBuff's | Worst class over FedBuff's |
|---|---|---|---|---|---|---|
| autoencoder | Losses | 9 | 1.00 | 0 | 0.97 | 0.96 |
| autoencoder | Nothing | 9 | 1.90 | 2 | 0.98 | 0.98 |
| forecaster | Losses | 9 | 1.01 | 0 | 0.99 | 0.98 |
| forecaster | Nothing | 9 | 1.15 | 1 | 0.99 | 0.99 |
| fashion | Losses | 9 | 1.16 | 3 | 0.99 | 1.01 |
| fashion | Nothing | 9 | 1.15 | 3 | 0.99 | 1.02 |

On seed 1, with losses, `fedpace-2` peaked at 44, 15 and 4.2 times on the three tasks. With a nearly final design, 35 development cases and six other tasks met M2, M3 and M4 with and without losses, on the seed used for the design. Peaks were counted only before a drift.

## Cost

- The served model first changes after 1.5 to 3 hours.
- With losses, the final loss of those 41 cases over `fedpace-2`'s had a median of 1.01 and a maximum of 1.86.
- Under continuous drift the served model [lags](gradual-drift-restores-old-model.md).
- The state has up to six more vectors, and about 1 MB of reports. An update without a loss enters ten sums instead of six.

## What failed

| Attempt | Result |
|---|---|
| Keeping the limit by distance at version 0 | A factorization ended at 1.09 times FedBuff's loss; without it, 0.66 |
| Snapshots of the baseline period | Their tiny steps spoiled the fitted curvature: a final loss of 1.27 times `fedpace-2`'s, against 0.97 |
| Lowering the accumulated tolerance by the probes' losses | No change in the rare devices' loss below |
| Serving a random start without the first wait | fashion/correlated peaked at 1.41 times its start, against 1.00 |
| Against overfitting: one device in five gets no weight, and only its reports count | fashion/independent/central peaked at 1.04 instead of 1.11, on one seed. It ignores a fifth of the devices, and raised a five-device fleet's peak from 1.00 to 1.95 |
| Against overfitting: serving half of the change | That case peaked at 1.00, but three of four pretrained development cases ended at 1.022 to 1.32 times FedBuff's loss |

## Still open

- Training losses cannot show overfitting, and norms are no bound on the loss.
- On the development suite, 35 of 35 cases met M2, M3 and M4 with losses on seed 1. Without losses, on seed 2, embedding-1 ended at 1.04 times FedBuff's loss, and the other 34 met them.
- The [first decision](first-decision-precedes-slow-devices.md) can precede very slow devices.

**Tests.** `test_fast_devices_do_not_pull_a_trained_model_from_the_slow_ones` and `test_status_names_the_cause_of_a_long_hold` in `tests/policy/properties/test_serving.py`. Expected failures are in `tests/policy/properties/test_known_issues.py`.
