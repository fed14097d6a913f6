# One firewalled voter stopped the two healthy ones

Found by an independent tester (a model), history.

## Symptom

node1 restarted while a firewall dropped its connections to the other nodes' etcd ports. About 20 s later it stopped their etcd members for a cold start that it could not complete. Stopping node1 did not help, since a cold start needs all three voters.

## Cause

While the third voter waits, the coordinator checks that the other two can commit. It sent the barriers itself, and counted its own failure to connect against them.

## Fix

Each supervisor now commits the barrier on its own member (`gate.barrier`), and only its negative answer counts. A peer of an earlier release lacks that call. It counts only if its member fails the barrier and then answers a status request from the coordinator.

The other users of remote barriers were read for the same mistake. `HealthMonitor` and `CatchUp` only ever stop their own member. The standby's takeover had it: see `standby-deposes-publisher.md`.

Afterwards, `start_gate`, `unusable_voters`, `old_disk_hard_case` and `full_disk_cold_start` had no violation in 127 faults (seed 1), and the etcd fuzzer passed 20 of 20 seeds.

## A second fault

An independent checker (a model) added a pause of one healthy member for 35 s. The firewalled coordinator then began a cold start that it could not complete, and nothing was served until its firewall was repaired. No update was lost.

That cold start is needed: the stalled member cannot rejoin through one other. Its only direct request to etcd was for the first member's list of members. That now goes through the member's supervisor (`gate.members`), and directly only if the call fails, as with an earlier release. The two members with the newest logs then start without the coordinator's.

`test_firewalled_coordinator_completes_a_cold_start` fails without this. It replaces an expected-failure test which required that no member is stopped, and so would have left the cluster without a quorum.

## Cost

One peer call per member every 0.5 s, and only while a voter waits.

## Test

`tests/log/etcd/test_unreachable_members.py`
