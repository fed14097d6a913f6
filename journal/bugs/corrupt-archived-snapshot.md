# A corrupt archived snapshot was never reported

Found by an independent tester (a model), storage.

## Symptom

After one flipped bit in the only copy, `export` failed while status showed no problem.

## Cause

The archive's scrubber read only payloads and models.

## Fix

It also reads each seal's snapshot, device blocks and policy state.

## Cost

A longer pass; not measured.

## Test

`test_corrupt_object_is_reported_until_it_is_restored` in `tests/extents/test_archive.py`.
