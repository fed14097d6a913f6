# C devices retried one request for ever

Found by an independent tester (a model), devices.

## Symptom

After one corrupt version, the host meter and the reference firmware never checked in again, although the operator had rolled back. The firmware also missed a rollback while its upload was paused.

## Cause

Lost weights got 503 for ever, and both programs repeated a call while it was `FEDPACE_UNAVAILABLE`.

## Fix

A node answers `too_stale` for weights that have no intact copy and precede `minimum_base_version`, as after a rollback. That frees released firmware too. `not_found` was rejected, because the version was published.

Both programs abandon a download without progress, and check in while an upload fails. Every client abandons an upload once several check-ins since its first failure have offered a job, since the coordinator is then neither unreachable nor paused. The firmware continues its cycle after a failed validation, and its pause between calls grows to 30 s.

## Cost

An update that only overload keeps out for over about half an hour can be dropped before its acknowledgement. Nothing was measured.

## Test

`tests/client/test_every_client.py`, which runs each case against all five clients, and `tests/server/test_lost_weights.py`
