# A pending update was erased with the previous version

Found by an independent tester (a model), storage.

## Symptom

With an archive, pruning by version and an age of 50 s, the first update after an idle period was nowhere at 24 s.

## Cause

A seal's age is that of its last version, but it also holds later uploads. Only the start of replay protects those, and pruning by version moved that on.

## Fix

The erase record also has the time of the last upload. Until that has expired, a seal that pruning has passed is not erased, and with an archive, pruning does not pass an erased one. The state machine decides both, so they cannot race.

An independent checker (a model) broke the first version, which compared that time with the present setting. Turning erasure off for 2 s lost the update, and raising the age stopped pruning. The ledger now stores whether the upload has yet to expire, and a seal waits for an upload that expires within one interval. A second checker (a model) showed that pruning then never resumed with erasure off, so the former age now applies. A third (a model) showed that this used the age of the erase record although it had since been raised, and counted a jump of the clock. The age now follows each setting, and jumps are subtracted (`tests/extents/test_early_erasure.py`).

Dating every seal by its last upload was rejected: one upload after an outage would delay the hour before it. Only format 2, which lacks the field, does that.

## Cost

Three fields in format 3. Pruning by version can wait for up to the age; with an archive, it frees no disk.

## Test

`test_pending_update_does_not_expire_with_the_previous_version` and `test_raised_age_does_not_stop_pruning` in `tests/extents/test_erasure_deadline.py`.
