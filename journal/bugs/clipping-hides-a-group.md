# The check saw only one side of a fleet with very unequal losses

**Found by** an independent tester (a model), on a real node with default settings. **Partly fixed.**

**Cause.** Each device's mean loss is limited to four times the 90th percentile. A group of under a tenth of the devices then has the same value for any weights. A larger one sets the limit, and hides everybody else.

| Case | Served loss before | After |
|---|---|---|
| 8% large customers, whose gradients the firmware clips | 0.477 rose to 1.35 | Stays 0.477 |
| 8% heat pumps, which a pretrained model lacks | Stayed 0.29 | Not fixed |
| 15% of the meters read Wh for kWh | Rose 1.5 to 1.7 times on correct data | Unchanged |

**Fix.** Clipped devices that have most of the fleet's loss form a stratum of their own, which must report. A rise of the unclipped mean counts. Devices above 1,000 times the median count only while their loss falls; otherwise the rest must pass alone.

**What failed.** These figures are from the tests' quadratic task.

| Attempt | Result |
|---|---|
| Withholding only if the unclipped mean is significantly higher | A window has about three of the eight devices. The loss still rose 1.9 to 2.3 times |
| No comparison while that stratum lacks reports | The norms replaced the losses, and accepted the damage |
| Testing the majority alone unless the fleet's mean falls by 1% | Sampling noise made it fall. Four of five seeds rose, by up to 5.8 times |
| No restart of training while the unclipped mean falls | No gain, and wrong targets raised the others' loss by 67% instead of 28% |

**Undone.** A fall counted too once that stratum's loss had halved, which no fit to wrong targets achieves. The heat pumps' case then reached 0.048. But another tester (a model) multiplied one input of 8% of the meters by 10. Shrinking one weight halved their loss, and raised the others' by 61%. A hold, which the status reports, is the lesser fault.

**Cost.** A fleet with such a group waits for four of its devices in each comparison, so fewer windows are decided.

**Still open.** A rare group's gain is invisible. A group of under four devices stays clipped. Wrong targets of a plausible size cannot be told from other data. [Training itself](minority-gets-zero-weight.md) can learn a rare group slowly.

**Tests.** In `tests/policy/properties/test_unequal_losses.py`: `test_regression_of_a_rare_group_with_large_losses_is_withheld` and `test_minority_with_a_wrong_unit_does_not_raise_the_loss_of_the_others`. `test_minority_with_wrong_targets_does_not_raise_the_loss_of_the_others` and `test_gain_of_a_rare_group_is_served_at_a_cost_to_the_others` in `test_known_issues.py` are expected to fail.
