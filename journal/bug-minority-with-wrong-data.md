# A minority's wrong data raised the others' loss

**Found by** the policy's developer (+64%), and by an independent tester (a model), model, on a real node (47 to 72 times). **Bounded; a rise of up to about twice is open.**

**Symptom.** A quarter of the devices multiplied their targets by 10. The others' served loss rose 47 to 72 times without validation, and 57 to 59 times with it.

**Cause.** Those devices had most of the fleet's loss, so fitting them lowered the mean. The policy's check compared only means. The gate did test the median device, but against 2% of the mean loss, which the minority had inflated.

**Fix** (format 3). The gate's tolerance applies to the median relative change. The policy's check withholds weights that double the median device's loss, and adds up significant rises. The tester's case stays at its starting loss with and without validation, and so does one with a fifth of the devices and a factor of 4.

**No complete fix exists.** A fleet whose minority has valid, different data sends the same bytes. In the test's instance, every model that keeps the majority within 5% has a mean loss 13% above FedBuff's. So M3 for one fleet and M2 for the other exclude each other. The limit of twice splits that range: smaller trades are learned, and larger ones are held and reported.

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

**Cost.** A valid minority whose gain doubles the median device's loss, or raises it by 2% under the gate, waits for the operator: one such fleet ended 15 to 16% above FedBuff. Of 105 development runs, 102 kept their bits. One gated classifier rose 21% above its earlier minimum instead of 13%, and ended 4% lower.

**Tests.** In `tests/policy/properties/test_unequal_losses.py`: `test_minority_with_most_of_the_loss_cannot_double_that_of_the_others`, `test_late_fault_of_a_minority_does_not_multiply_the_loss_of_the_others` and `test_no_model_suits_both_a_valid_minority_and_a_faulty_one`. For the gate, the last test of `tests/ledger/test_validation_statistics.py`. `test_minority_with_wrong_targets_does_not_raise_the_loss_of_the_others` is expected to fail.
