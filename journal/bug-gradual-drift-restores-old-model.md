# Gradual drift restored an hours-old model

**Found by** an independent tester (a model), model.

**Symptom.** While the data's noise rose slowly, the served loss jumped to 2 to 3.4 times the optimum.

**Cause.** The reversal compared current losses with the lowest ever, which were measured on other data.

**Fix.** `fedpace-3` never returns to older served weights. Probes measure the served weights on current data.

**Cost.** The served model lags a continuous drift. In the tester's case it was above 1.25 times the optimal loss for 234 of 360 minutes, the first hold included, and reached 1.74 times late in the run.

**Test.** `test_gradual_drift_does_not_restore_an_old_model` in `tests/policy/properties/test_serving.py`.
