# A stage needed no report, or waited for devices that did not exist

**Found** by two independent testers (models), workflows and serving.

**Symptom.** With 60 labelled devices that only predicted and 60 others that trained, a release with five times the loss became stable with "no report is required". With the plan `1% 2%` and 100 devices, a release waited for ever for a stage that had no device. The plan printed `1% (2 devices)` for such a stage. After `promote --to 50%`, the next promotions went to 1% and 10%.

**Cause.** The unlabelled devices were counted as those with an update minus those with a label, and a share as its expected size. The next stage was the first whose text the release lacked.

**Fix.** From format 5 on:

- Devices are counted by their keys, in tables of up to 131,072 rows. Above that, a stage uses a lower confidence bound. A device that a release kept after a change of labels no longer counts for a later stage, which stalled a release in the same way.
- No count includes a device without labels or updates, so a stage asks every device of its selector that checks in, until its sample is complete. A verdict on fewer reports is provisional, and aborts only at the stage's end.
- Reports of devices that have left the stage are dropped. If labels or an inclusion add over a tenth to it, its trial starts again.
- A stage that a reached selector covers is skipped.

**Cost.** With 120,000 labelled devices, a status or metrics request takes 16 ms of CPU time for the counts (five calls on a shared machine). During a release, each change of settings or labels scans the same tables.

**Test.** `tests/rollout/test_stage_trials.py`, from `test_labelled_devices_without_updates_hide_no_others` on. `test_stage_without_further_devices_needs_no_report` had relied on the bug to hide its unlabelled trainer, which now has a label.
