# An import of labels stopped halfway for good

**Found** by an independent tester (a model), limits.

**Symptom.** 120,000 devices had 2,400 combinations of labels before and after a firmware upgrade. The import stopped after 2,881 devices at the limit of 4,096, and so did each repetition.

**Cause.** A large import is several records, and each had to meet the limits. In between, the fleet has its old and its new combinations.

**Fix.** From format 5 on, every record but the last is marked as partial, and has twice the limits on names, labels and combinations. The last one has the ordinary limits. Before it logs any, the command asks a node how each record would change the counts, and refuses a result beyond the limits. A record that adds no combination is never refused.

**Failed attempt.** The first fix lacked that check. A further independent tester (a model) imported a ninth name: 32,768 devices got it before the refusal, and `label set` and `label clear` then failed for every device.

**Rejected, by reasoning only.** Ordering the devices by their old combination needs the label table in the command. Removing the old labels first would briefly include excluded devices.

**Cost.** A large import into a labelled fleet sends each record twice, and the audit lists a read of the labels. An interrupted one can leave the fleet above a limit. New combinations are then refused, with a message, until it is repeated or undone.

**Test.** `test_change_within_the_limits_completes_and_can_be_repeated_after_an_interruption` in `tests/rollout/test_labels.py`, and `test_large_import_is_refused_as_a_whole_or_completes` in `tests/rollout/test_label_commands.py`.
