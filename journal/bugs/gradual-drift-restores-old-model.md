# Gradual drift restored an hours-old model

**Found by** an independent tester (a model), model.

**Symptom.** While the data's noise rose slowly, the served loss jumped to 2 to 3.4 times the optimum.

**Cause.** The reversal compared current losses with the lowest ever, which were measured on other data.

**Fix.** `fedpace-3` never returns to older served weights. Probes measure the served weights on current data.

**Regression.** At first, the probes were too few, and a candidate was served only every fifth window: 1.24 to 1.31 times FedBuff's loss on three seeds, against 1.15 without the check. Under drift, every third version is now a probe, and a window that clearly beats its own probes is served at once. That gives 1.10 to 1.18 on six seeds. With jobs of up to an hour, probes also stay on unless a window halves the loss. The tester's case is then above 1.25 times the optimal loss for 64 of 360 minutes, the first hold included, instead of 234.

**A drift right after a fast fall** still found the probes off. They now stay on if the open window's losses are clearly above the closed one's. On the two of 12 seeds that had this, the peak over the unchecked average fell from 2.3 and 2.1 to 1.4, and the mean from 1.30 and 1.20 to 1.05 and 1.03. The others did not change.

| Failed attempt | Result |
|---|---|
| Serving the end of a window that beats its probes, instead of its average | Up to 2% worse |
| Following a short average between decisions | 2 to 30% worse |
| Serving a window that beats its probes by 15%, even during a hold | No gain beside the fix above |
| Probes unless the open window is clearly better | One seed of six got 9% worse |

**Still open.** The average alone is 8 to 15% above FedBuff's loss in these tests. With jobs of up to an hour, the check adds up to 7% on average, and up to 44% just before a decision. `test_served_model_follows_continuous_drift_as_fedbuff_does` is expected to fail.

**Tests.** `test_gradual_drift_does_not_restore_an_old_model`, `test_fleet_of_slow_devices_follows_continuous_drift` and `test_check_adds_no_lag_under_continuous_drift` in `tests/policy/properties/test_serving.py`.
