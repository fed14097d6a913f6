# Erasure deleted payloads of retained versions

Found by an independent tester (a model), storage.

## Symptom

A node repeated one ledger append, and a seal fell between the two records. When the earlier seal expired, the archive lost the only copy of later payloads.

## Cause

An object belonged to the seal in whose ranges it starts. The later seal's object started with the repeated extent, which is in both seals.

## Fix

An object is kept while its last byte belongs to a retained seal or record, and is deleted with that seal. With the fix, 0 of 30 retained payloads were lost.

## Cost

Each deletion reads the spans of all retained seals; not measured. The repeated extent stays until the later seal expires.

## Test

`test_object_that_starts_with_a_repeated_append_is_kept` in `tests/extents/test_erasure.py`.
