# One firewalled voter stopped the two healthy ones

Found by an independent tester (a model), history.

## Symptom

node1 restarted while a firewall dropped its connections to the other nodes' etcd ports. About 20 s later it stopped their etcd members for a cold start that it could not complete. Stopping node1 did not help, since a cold start needs all three voters.

## Cause

While the third voter waits, the coordinator checks that the other two can commit. It sent the barriers itself, and counted its own failure to connect against them.

## Fix

Each supervisor now commits the barrier on its own member (`gate.barrier`), and only its negative answer counts. A peer of an earlier release lacks that call. It counts only if its member fails the barrier and then answers a status request from the coordinator.

The other users of remote barriers were read for the same mistake. `HealthMonitor` and `CatchUp` only ever stop their own member. The standby's takeover had it: see `bug-standby-deposes-publisher.md`.

## Cost

One peer call per member every 0.5 s, and only while a voter waits.

## Test

`tests/log/etcd/test_unreachable_members.py`
