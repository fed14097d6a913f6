# A one-way partitioned standby kept deposing the publisher

Found by an independent tester (a model), history.

## Symptom

A standby that could not open connections to the peer ports claimed the role about every 14 s. Each claim stopped publication for 5 to 7 s.

## Cause

It counted its own failed heartbeats against the publisher. The check that it reaches a majority applied only while no version was due.

## Fix

A standby that reaches no other voter never claims. One that reaches only the third voter uses that voter's view, which heartbeats now carry. Before a claim for lack of progress it runs a read barrier, since its own copy of the ledger may be what has stalled. A third voter of an earlier release reports no view, and the standby then relies on its own heartbeats.

## Cost

A takeover also waits until the third voter has noticed the failure: by the code, up to two heartbeat intervals (0.5 s), which overlap the existing delay.

## Test

`test_standby_claims_only_with_evidence` in `tests/server/test_leadership.py`
