# Five devices raise a pretrained model's loss on other households

**Found by** an earlier stress test. **Open.**

**Cause.** The optimum of five devices is not the population's. Their losses and their validation cover only their own data.

**Tried.** The table has the autoencoder's peak loss over its start in a week. The last column evaluates 30% of the same runs' change. That design was not built: it withholds half of a real gain, which breaks M2.

| Seed | Validation | `fedpace-3` | 30% of the change |
|---|---|---|---|
| 1 | No | 1.44 | 1.04 |
| 1 | Yes | 1.0 | 1.0 |
| 2 | No | 2.26 | 1.1 |
| 2 | Yes | 1.0 | 1.0 |

Two designs were then built and measured on seed 2, where the check keeps the start if devices report losses, and peaks at 4.5 if they do not.

| Design | Peak with losses | Why it is not the default |
|---|---|---|
| One device in five gets no weight, and only its reports count | 1.95 | It does not help, and ignores those devices |
| Serving half of the change | 1.00 | Three of four pretrained development cases end at 1.022 to 1.32 times FedBuff's loss |

**Regression.** The [least step](late-drift-is-not-learned.md) took the agreement of two devices, while the other three were mostly offline, for a drift. It undid the annealing in 47 versions, and the stress test ended at 1.505 times its start. The agreement must now exceed two standard errors of the sample of devices that sent it. The bound then never applies in that run, which ends at 1.47. The rest is this bug: the training weights reach 1.54 anyway, and the time of the last acceptance sets the figure. The cost is that two or three active devices of a larger fleet get no least step.

**Tests.** `test_least_step_ignores_the_agreement_of_a_part_of_a_small_fleet` in `tests/released/policies/test_fedpace_3_step_bounds.py`. `test_five_devices_keep_the_loss_on_other_households` in `tests/policy/properties/test_known_issues.py` is expected to fail.
