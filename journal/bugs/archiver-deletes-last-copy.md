# The archiver stored zeros for an unreadable extent, and the nodes deleted its last copy

Found by an independent tester (a model), storage. The fix for [a corrupt payload that stopped archiving](damage-stops-maintenance.md) had caused it, and it was never released.

## Symptom

Reads of one intact file failed with EIO for 12 s while its seal was archived, and 40 of 40 payloads were lost. A node also deleted a file that the operator had restored by the `data_lost` runbook.

## Cause

One failed read was taken as proof of a loss. The seal was completed, so the file became garbage. The loss was known only in one process's memory.

## Fix

The archiver logs the seal and the file as a gap before it uploads the object. Garbage collection keeps such a file. The publisher keeps reading its extents, reports those that are lost, and archives them once all are readable. The archive's scrubber logs a gap too, so the runbook also repairs a corrupt object.

Stopping the archive again was rejected, since one damaged payload would fill every disk. It still stops where a gap cannot be logged: before format 3, and beyond 1,024 gaps.

## Cost

A file with a gap stays on its holders until the gap is filled or pruned, and is read again after twenty times the duration of each attempt.

## Test

`test_file_that_could_not_be_read_stays_until_it_is_archived` and `test_backup_of_a_file_replaces_its_corrupt_object` in `tests/extents/test_archive.py`.
