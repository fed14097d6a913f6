# The etcd start gate

## Problem

A node may return with an old or empty disk. Raft assumes that this never happens. The hard case:
node 3 is down, nodes 1 and 2 commit, both stop, and node 2 returns with an earlier disk. Nodes 2 and
3 are a quorum that has never seen the writes.

Prototype measurements, as runs that lost acknowledged writes:

| Procedure | Lost |
|---|---|
| Plain restart (NATS too: 3 of 3). No client saw an error, and revisions were reused | 5 of 5 |
| Wait for all three, start them together | 12 of 20 |
| Start the newest log first | 0 of 20 |
| The same, while a lagging member keeps running | 5 of 10 |
| The same, after stopping that member too | 0 of 10 |
| `--force-new-cluster` on the newest log | 9 of 10 |

## Decision

A node cannot recognize its own rollback, so every start is treated as one. With a quorum of the other
two, the member rejoins empty under a new ID. Without one, all three stop and the newest log starts
first. The cost is availability: after two voters have stopped, service needs all three nodes.

| Question | Choice | Alternative, and why not |
|---|---|---|
| Who coordinates a cold start? | The first voter by name, without state | An election. All three must be present anyway |
| Late commands of an earlier attempt | Each stop yields a nonce that any later event invalidates. A second round confirms that all three were stopped at one instant | Without that round, a member could rejoin between its report and the others' |
| Where does a log end? | Our own WAL reader, with CRCs (0.2 s for 18,000 entries) | Without CRCs a torn entry counts, and a shorter log can win. etcd serves no status without a quorum |
| Does the second member keep its data? | Yes, unless the cluster has only two voters and its data is unusable | Always starting it empty leaves one copy for a moment |
| Two disks without data | Refuse, unless one belongs to a voter that had been removed for a rejoin | Starting from the third could drop acknowledged records |
| Rejoin as a learner or as a voter? | Learner | A new voter is as safe in Raft, and simpler, but could vote before it has caught up |
| `--strict-reconfig-check` | Off | It refuses changes for 5 s after any connection. The gate commits a barrier instead |
| Is a crashing etcd corrupt? | After two crashes whose message names no outside cause, such as a full disk | Counting every crash would let a full disk discard the only current log |
| An old disk with the bootstrap marker | Bootstrap needs three markers and no log beyond term 1 | A local marker alone would create a second cluster |

## The learner with the newest log

etcd applies a membership change when it learns of the commit, and it does not fsync that knowledge.
A promoted learner can so hold the newest log, with acknowledged entries that only one other disk had,
and still restart as a learner that cannot campaign. Skipping it is safe only if its log has no
promotion. So when the first member's WAL has a membership change beyond its commit index, the gate
appends a hard state that commits the whole log. That is safe because no log is newer. With this step
removed, the test of the case started the lagging voter first and did not recover. Disaster recovery
does the same on its copy, because `--force-new-cluster` drops entries beyond the commit index.

## What failed

- **Polling `/members` until it stops changing.** This was the first plan, dropped before it ran: in the
  middle of a replay a voter looks like a learner, and skipping it would lose data. The gate reads the
  applied index from etcd's metrics.
- **Verifying a learner's copy before promotion.** Learners refuse transactions, so every rejoin timed
  out. The leader's copy, which the learner inherits, is verified instead. A later [comparison of hashes](etcd-divergence.md#damage-in-a-snapshot) needs no transaction.
- **Reading every record for that.** It made a rejoin with 17,000 records take 2.6-3.6 s. Comparing
  hashes first, and reading only if they differ, gives 0.5-1.3 s. That was
  [unsafe](etcd-single-copy.md#what-failed), and a rejoin reads every record again.
- **Repairing by majority of hashes.** Rejected: a corrupt leader passes its database to a joining
  member, and the two would outvote the good copy.
- **Waiting for a learner to serve.** 4 of 12 rejoins took 6.7-9.6 s. In two, etcd logged that its
  announcement had timed out after 5.8 s, probably because the entry arrived inside a snapshot. A
  learner that has caught up but does not serve is now restarted: 20 rejoins took 1.1-4.1 s, including
  Python's start on an overloaded machine.

## Results

| Test, with real etcd | Result |
|---|---|
| The hard case, 3.4.23 | 0 of 20 runs lost a record |
| The lagging survivor, 3.4.23 | 0 of 20 |
| Both, with the order of logs inverted and the commit check removed | 6 of 6 reused sequence numbers, so the tests can fail |
| Random kills, pauses and cuts of one to three nodes, up to 2 s apart and so inside the gate, under appends; 3.4.16, 3.4.23 and 3.5.16 | 559 faults, 60 of them with an old or empty disk: none of 41,952 acknowledged records lost, no stale head, recovery within 14 s of the last fault |
| One full disk, then three (tmpfs), then space freed | No loss; all three running 5.3 s later |

These runs kill processes, which keeps the page cache. They do not show a real power loss.

## A cold start on a full disk

One full disk is within the promises, yet it could stop a cold start. With real nodes, 0 bytes free on ext4 and the third voter behind a snapshot, etcd failed to commit its database in every attempt for the 40 s of the run. It depends on the file system's state: with a recent third voter, or with a spool to free, the start succeeded without a reserve.

| Option | Outcome |
|---|---|
| Start with the third voter instead | Rejected [earlier](etcd-divergence.md#what-failed): it would copy and confirm any damage |
| Delete etcd's preallocated WAL file | Not built. etcd allocates it again at its start |
| Delete the replaced data | Not enough. A member that has never rejoined has none |
| **Keep 128 MiB allocated, and delete that for a cold start** | Chosen. Publication resumed 4.4 to 4.8 s after the nodes' start, in three runs on ext4 and tmpfs |

A single full disk is now [left out of the start](etcd-single-copy.md), so the reserve is for two or three.

Under load, the full node then took 62 s to restore its copies after its disk was freed: each refused repair had doubled the walk's backoff. The walk now restarts when space returns, and the same step took 5 s.
