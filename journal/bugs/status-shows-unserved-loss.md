# Status gave the loss of withheld weights as the served loss

Found by an independent tester (a model), clients and reports.

**Symptom.** With `validation.mode=required` and no report yet, version 0 was served with a loss of 1.01. Status and `fedpace_served_loss` showed 0.01, and "improving". A hold by the policy did the same, also in `fedpace versions`.

**Cause.** Without a validation or hook result for the served version, the estimate fell back to the latest training losses.

**Fix.** It takes the training losses from the version in which the served weights last changed. The trend names that version if the two losses differ by over 20%.

**Cost.** The served loss does not show a drift of the data during a hold; the trend does. Old periods of the timeline are merged, so the estimate for an old version is coarse.

**Test.** `tests/server/test_withheld_training_loss.py`.
