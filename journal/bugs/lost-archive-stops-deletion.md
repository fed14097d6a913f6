# A lost earlier archive stopped all deletion on the nodes

Found by an independent tester (a model), storage.

## Symptom

New payloads went to the new archive, but stayed on the node, whose disk would fill.

## Cause

Erasure moved the start of replay to a seal whose snapshot was only in the lost archive. Garbage collection needs it to know which older files to keep.

## Fix

Without it, garbage collection keeps every file that a process began up to that seal, deletes later ones as usual, and still reports the failure.

## Cost

It then reads the spans of all earlier seals whenever the start moves; not measured.

## Test

`test_lost_earlier_archive_does_not_stop_garbage_collection` in `tests/extents/test_erasure_deadline.py`.
