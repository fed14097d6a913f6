# Gradual drift restored an hours-old model

**Found by** an independent tester (a model), model.

**Symptom.** While the data's noise rose slowly, the served loss jumped to 2 to 3.4 times the optimum.

**Cause.** The reversal compared current losses with the lowest ever, which were measured on other data.

**Fix.** `fedpace-3` never returns to older served weights. Probes measure the served weights on current data.

**Regression.** At first, the probes were too few, and a candidate was served only every fifth window: 1.24 to 1.31 times FedBuff's loss on three seeds, against 1.15 without the check. Under drift, every third version is now a probe, and a window that clearly beats its own probes is served at once. That gives 1.09 to 1.19.

**Tests.** `test_gradual_drift_does_not_restore_an_old_model` and `test_check_adds_no_lag_under_continuous_drift` in `tests/policy/properties/test_serving.py`.
