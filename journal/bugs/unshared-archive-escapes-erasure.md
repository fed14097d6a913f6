# Payloads in a directory that the nodes did not share were never erased

Found by an independent tester (a model), storage.

## Symptom

After `archive_url` was corrected, both standbys kept their shares in their local directories.

## Cause

Each node uploads before the storage is shown to be shared, but only the publisher erased.

## Fix

Every node sweeps the earlier archives that are directories, if it has them.

## Cost

Each node lists those directories hourly; not measured.

## Test

`test_standby_sweeps_an_earlier_directory` in `tests/extents/test_erasure_deadline.py`.
