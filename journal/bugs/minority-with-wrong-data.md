# A minority's wrong data raised the others' loss

**Found by** the policy's developer (+64%), and by an independent tester (a model), model, on a real node (47 to 72 times). **Partly fixed without validation; open with it.**

**Symptom.** A quarter of the devices multiplied their targets by 10. The others' served loss rose 47 to 72 times without validation, and 57 to 59 times with it.

**Cause.** Those devices had most of the fleet's loss, so fitting them lowered the mean. The policy's check compared only means. The gate did test the median device, but against 2% of the mean loss, which the minority had inflated.

**Fix** (format 3). While the mean loss is over 30 times the median, the policy's check withholds weights that double the median device's loss, unless the mean falls by a tenth and by four times that rise. The tester's case stays at its starting loss without validation.

**Regression.** The first version had neither condition, and the gate applied its tolerance to the median relative change. Another tester (a model) showed that both then withheld an anomaly detector, whose median device has a loss near 0: 0.20 and 0.16 instead of 0.043. It is back at 0.043. The gate's rule was undone:

| Rule of the gate | Wrong targets | Valid detectors |
|---|---|---|
| The relative change always counts | 1.0 | Up to four times the loss |
| Unless the mean gains 15% | 25 | Learned |
| Only above twice, and unless the mean gains 25% | 52 and 1.6 | Learned |
| Only if the mean is 30 medians, and gains under 25% | 1.0 | Weak ones ended 8 to 22% higher |

**No complete fix exists.** A fleet whose minority has valid, different data sends the same bytes. In the test's instance, every model that keeps the majority within 5% has a mean loss 13% above FedBuff's. So M3 for one fleet and M2 for the other exclude each other.

**Other attempts.** Four seeds of the fleet with 30% of wrong targets. The last column counts that data as valid.

| Design | The others' peak loss | Final mean loss over FedBuff's |
|---|---|---|
| Before | 1.00 to 1.64 | 0.92 to 1.05 |
| The median of paired ratios must pass within 5% | 1.00 to 1.79 | 0.99 to 1.04 |
| Clipping at the median norm | 1.14 to 1.22 | 0.91 to 0.96 |
| Weight 0 above twice the median norm | 1.01 | 1.01 to 1.05 |
| Validation | 1.00 to 1.01 | Not comparable |
| FedBuff | 2.07 to 2.43 | 1 |

Only the fourth protects the majority without validation. It does so by ignoring every group whose data is not learned yet, which M4 forbids.

**Cost.** A small gain of a valid minority with nearly all of the loss can be withheld. Nine detectors ended at the same loss with and without the rule. A milder fault raised the others' loss 6.4 times before the rule, which now hardly applies to it. A late fault still raised it 5.3 times.

**Tests.** The last four in `tests/policy/properties/test_unequal_losses.py`. Expected failures: `test_minority_with_wrong_targets_does_not_raise_the_loss_of_the_others`, and for the gate the last test of `tests/ledger/test_validation_statistics.py`.
