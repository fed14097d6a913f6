# Snapshots outside the gate

## Problem

A member that lags by more than 5,000 entries receives the leader's database and serves from it at once.
The [sum of versions](etcd-divergence.md#damage-in-a-snapshot) was meant to make that safe. Randomized and
targeted damage to a running leader's file, with real etcd, showed that it did not:

| Damage | Effect |
|---|---|
| One bit of the last leaf's element count, while the log was idle | The receiver lacked the last record and was consistent in itself. **It reused an acknowledged sequence number**, in 2 of 2 runs |
| One bit of a key in a branch page | Reads and hashes were right. The next write duplicated a leaf in both files, and neither could be loaded again. After the third had rejoined, **no member could start** |
| One bit in the name of `fedpace/base`, or in the scheduled compaction | The leader worked from memory, and every learner failed. The third voter never returned |
| A file that lacks its last byte | No snapshot could be sent. Once the third restarted, two members counted as running without a quorum |

## Keeping a received database from clients

A client cannot recognize the first case: one that missed only the last record sees a valid history.
Only a second member, or the knowledge that a snapshot was installed, reveals it.

| Option | Outcome |
|---|---|
| Each append carries the head that its client knows | Not enough. The paused node's own client knows no newer head |
| Write a second key in each append | Not enough. One bit can drop both |
| Clients confirm a member with a second one after a gap in contact | Not built. It rests on a time limit, and adds three Raft round trips to failovers and to slow disks |
| The others remove a member before it lags that far | Not built. When a partition moves from that member to another, service would stop |
| The supervisor watches the file's inode | Kept as a fallback. It is 2 s late, and is paused with its node |
| Put a directory at the database's path, so that etcd's rename fails | Not built. Every tool that reads the data directory would have to know |
| **`F_NOTIFY` on the snapshot directory, with SIGKILL as the signal and etcd as the owner** | Chosen. The kernel kills etcd inside the rename of the received file, before Raft sees it, also while the supervisor is paused |

The member then restarts under the same ID without its client port, gets the snapshot again, and compares
it. A rejoin would be simpler, but needs both other voters.

For damage to the tree, a parser of bbolt's pages was the alternative. A defragmentation rewrites the file
from a scan, and needs no parser. etcd refuses it on a learner, so a rejoining member stays private until
after its promotion, and restarts once more.

A member whose hash differs from two that agree is now replaced. That was [rejected earlier](etcd-start-gate.md#what-failed),
because a copy of the damaged leader could outvote the intact member. A copy is now checked before it counts.

## What failed

| First version | Effect | Fix |
|---|---|---|
| "Not yet compared" was only in memory | After a crash of all nodes, a cold start paired the sender with its own copy, and lost the record. The fuzzer and a review both found it | The file `unchecked`. Such a member confirms no other |
| A receiver that timed out waited for a rejoin | After 30 s alone, it no longer formed a quorum with one other node | It keeps trying unless the other two can commit |
| A receiver did not count as running | A returning third caused a cold start of a working quorum | It counts until a comparison fails |
| Every failed rejoin moved the leadership | Nine terms in 30 s, for a port that was in use | Only damage, a crash or a timeout does |
| Only a database that was received in this start was defragmented | A kill before that left a copy with the sender's damaged tree, which then reached all three | Every start defragments |
| A promoted member defragmented with its client port open | The guard is off meanwhile | It stays private |
