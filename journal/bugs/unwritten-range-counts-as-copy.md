# A range without a hole counted as a copy

Found by an independent tester (a model), storage.

## Symptom

With blocks of 16 KiB, replacing the three nodes in turn lost payloads, although `node wait` succeeded each time. After failed writes and a restart, a node lacked 94 of 130 payloads and passed it too.

## Cause

The scan looked only for holes. A repair fills whole blocks, so it turned its neighbours' holes into zeros. A failed write can also leave a range that is allocated but was never written.

## Fix

A process counts a copy only if it has written it or has read it back with its checksum. With the fix, neither case lacked a payload.

## Cost

A starting node reads all of its data, without a rate limit, while it serves. `node wait` waits for that. The old check took 0.1 s for 343,000 records; the new one was not measured, and grows with the bytes.

## Test

`test_unwritten_range_without_a_hole_is_repaired_by_the_first_walk` in `tests/extents/test_replica_scan.py`. The test that a start reads no sealed records demanded the bug, and now covers the later scans.
