# An archive that had only copied objects was forgotten

Found by an independent tester (a model), storage.

## Symptom

History was copied from archive A to B, and `archive_url` changed to C before the next seal. `verify` then failed, and 20 of 20 expired payloads stayed in B.

## Cause

A URL was logged only when a seal was due.

## Fix

If there is an earlier archive, a URL is logged as soon as a node has written its marker there.

## Cost

A wrong but writable URL is remembered, and must be retired if it is deleted.

## Test

`test_copied_archive_is_erased_although_no_seal_went_to_it` in `tests/extents/test_erasure.py`.
