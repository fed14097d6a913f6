# A cut-off publisher rejected updates that other voters could read

Found by an independent tester (a model), history.

## Symptom

In a cluster of six, only the links between the publisher and the three non-voters were cut. Updates stored on those three were rejected as `payload_unavailable`.

## Cause

The publisher took its own failure to reach the holders for a loss. It still published other updates, so no standby took over.

## Fix

The search for a missing segment also reads through every other voter. With the fix, all 10 updates of the case were applied.

## Cost

Such a segment crosses the network twice; not measured.

## Test

`test_segment_is_found_through_another_voter` in `tests/extents/test_peer_evidence.py`.
