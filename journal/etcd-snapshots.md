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
| One of two running members had to commit | A damaged tree once made the old leader hang while it still voted, so the third never rejoined. The cause is inferred from the logs | Both must commit while the third waits, or a cold start follows |
| A member with an unchecked snapshot needed its own anchor | Two such members beside an old or full disk could not start | It uses any member's anchor |

## Results

Seeded runs with real etcd 3.4.16, 3.4.23 and 3.5.16 damaged one file of a stopped or running member, or gave
it an old, empty or full disk, and killed nodes inside the gate. The third voter was current, far behind or
removed. A seed fixes the choices but not the timing or the page layout, so one pass is weak evidence.

| Commit | Runs | Failed |
|---|---|---|
| `69be3f6`, `1898230`: before the guard | 624 | 21 |
| `19d6665` to `248ac3c` | 761 | 12, of which 5 were the driver's own |
| `77fba56`, with every seed that had failed | 127 | 0 |

No undamaged member reported corruption in any of them. On `77fba56`, service resumed after a median of 5 s.
Four runs needed 77 to 101 s until all three voters ran, because timeouts of 30 and 60 s added up. A separate
timeout for the verification would shorten that, and was not built. The rate of new findings fell with each
round, but the database has no checksums, so other damage may still pass every check.

Three alternating pairs on an idle machine, `92b29dc` and then `77fba56`:

| Benchmark | Before | After |
|---|---|---|
| Three nodes, cycles/s | 1,764; 1,985; 1,734 | 1,729; 1,665; 1,512 |
| Burst, p99 in seconds | 9.8; 7.5; 8.6 | 8.8; 9.7; 8.4 |
| Embedded, cycles/s (the same code in both) | 1,270; 1,524; 1,417 | 1,292; 1,415; 1,541 |

Three nodes were slower in each pair, by 6% in the median. That is within the embedded node's spread, and was not profiled.
