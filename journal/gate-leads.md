# Leads about the gate of 0.4.0

Testers (models) listed these without confirming them.

| Lead | Result |
|---|---|
| Losses can serve a version while a validation trial is open | Ruled out for format 5 by reading: losses serve nothing while there are validators, and a publication cancels a validation without any before it reviews the losses |
| A promotion resets `loss_excess` | [Fixed](bugs/regressions-add-up-in-releases.md) |
| The default policy takes another policy's withheld weights for served | Fixed; `test_default_policy_does_not_take_another_policys_withheld_weights_for_served` |
| A version with only rejections resets the average | [Fixed](bugs/waiting-versions-reset-training.md) |
| Detection keeps 64 of 1,000 labels | [Fixed](bugs/detection-omits-labels.md) |
| Status called present devices absent | Seen again, in 1 of 20 simulations: for under two minutes, 14 minutes after the start of 120,000 devices. It cancels one trial. Presumably, admission had told the first devices to wait, and their updates of the initial model formed a cluster. The census does not know a device's wait. Not fixed |
