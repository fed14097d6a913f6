# An import of labels stopped halfway for good

**Found** by an independent tester (a model), limits.

**Symptom.** 120,000 devices had 2,400 combinations of labels before and after a firmware upgrade. The import stopped after 2,881 devices at the limit of 4,096, and so did each repetition.

**Cause.** A large import is several records, and each had to meet the limits. In between, the fleet has its old and its new combinations.

**Fix.** From format 5 on, every record but the last is marked as partial, and has twice the limits on names, labels and combinations. The last one has the ordinary limits. Clearing a device's labels is never refused.

**Rejected, by reasoning only.** Ordering the devices by their old combination needs the label table in the command. Removing the old labels first would briefly include excluded devices.

**Cost.** An interrupted import, or one that really exceeds a limit, can leave the fleet above it. Other changes are then refused, with a message, until the import is repeated or undone.

**Test.** `test_change_within_the_limits_completes_and_can_be_repeated_after_an_interruption` in `tests/rollout/test_labels.py`.
