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

## The rules in release 0.4.0

### Keys

The ledger relies neither on watch delivery nor on etcd's linearizable reads, which have known bugs in the
supported versions. To test another build: `FEDPACE_ETCD=/path/to/etcd pytest tests/log/etcd`.

A node watches one member, and reads whatever the watch misses by range. With over six nodes that do not vote, those
only read: when a request needs new records, and otherwise about once a second. They also probe less often, so their idle load on etcd's log is constant.

| Key | Content |
|---|---|
| `fedpace/head` | The newest record. The key's history is the log, and its `version` numbers the records |
| `fedpace/base` | The sequence number that version 1 of the head stands for |
| `fedpace/manifest` | The last trimmed sequence number, and where its seal is |

A checksum covers a record but not its number. Each revision writes the head or the manifest, so their
versions add up to etcd's revision. Every append, barrier and read of records checks that sum and
the revisions stored with the values, and asks another member if they are wrong.

### Changes of the voters

The *roster* names the two or three nodes that a cold start needs. It is stored in etcd beside the manifest, and each node copies it to `etcd/roster` after a barrier. Each call to etcd's membership API is first recorded there by a compare-and-set, one at a time.

1. One of three voters is removed. Both others then commit two barriers, so each has every entry.
2. The roster drops its name.
3. A node joins as a learner, and the roster gains its name.
4. Both voters store that roster, a `voter` record tells the ledger, and the learner is promoted.

A cold start uses the newest roster that it hears of. `make check-membership` searches a model of this protocol.

### The start gate

A node cannot tell whether its disk is current, so its etcd member never simply restarts.

| Situation | What happens |
|---|---|
| All three are newly initialized | They create the cluster once all three are up |
| The other two have a quorum | If the leader's records pass their checksums, the member is removed and its data moved to `replaced-N` (the last two are kept). It joins as a learner without its client port, is promoted if its data equals that of an intact voter, and restarts to serve. After damage, or a stage that exceeds its timeout, the other voter is made the leader |
| A running member lags by more than 5,000 Raft entries, after a pause or a partition | The leader sends its database. The member restarts without its client port, receives that, and serves again once its data equals another member's. It keeps voting, so it needs only one `running` voter. Until then, the file `current/unchecked` makes a cold start verify the member, or leave it out |
| Two or three have stopped, or one of two reports for about 20 s that it cannot commit, while the third waits | Cold start, once the roster's nodes are up: every member stops, the newest log starts with one other, and the third rejoins. Until the two have compared their data, no client reaches them, and the second accepts only the first's certificate, so that it cannot elect a removed member. The roster's first name coordinates this through the nodes' peer ports alone |
| A cold start has failed, or a disk has less than 192 MiB free | The members are verified, and a verified one starts with whichever other node is usable. Attempts with and without verification alternate. In the latter, a member on a full disk deletes its `reserve` to start |
| The disks show that two voters lost their data | Nothing starts. Return a current disk, or recover |

A member defragments its database whenever it passes the gate, so that damage to the file's structure does
not spread. It skips that with less free space than the database's size plus 32 MiB. A member that receives a
snapshot meanwhile counts as damaged, because etcd before 3.4.38 and 3.5.23 can then corrupt the file.

A running member goes through the gate again if it exits, fails five health checks in a row that the network does not explain, or has a wrong
sum of versions (checked every 2 s). It also does so if it holds a damaged record (checked every minute, and
after a cold start), or if its hash differs from that of both other members (every minute). One that
has stopped accepting connections, as etcd does after one `EMFILE`, restarts once all three nodes reach each other and every other running member commits.
A leader that keeps its role but commits nothing for 6 s is paused for 1.5 s, so that the others elect one. After a `NOSPACE`
alarm the voters compact, defragment and clear the alarm.

### Verification of a stopped member

etcd's write-ahead log (WAL) has checksums, and its database has none. Every 2 s, each member commits an
*anchor*: two entries that store nothing, but record the versions of the head and the manifest at that point
of the WAL. To verify a member, its node runs a private copy of it. The copy must reach the versions that
follow from its last anchor and the later writes, and its records must pass their checksums. The copy is also
defragmented. A member with `current/unchecked` uses the last anchor of any member. Damage can make etcd hang,
so once two members have finished and one is verified, the first round waits for the third only as long again, plus 3 s.
If its WAL has an invalid record, both must be verified.

A verified member first takes over the entries of any newer WAL, also from a full disk or from beside a
damaged database. Its partner is the first of these that exists:

1. Another verified member, unless the two have differed. It may receive a snapshot.
2. A voter whose data is damaged, missing or different. It starts empty.
3. A node that was removed for a rejoin. It is made a voter again, and starts empty.
4. A member that could not be verified, and last one whose verification did not end. If the roster has only two nodes, the former starts empty.

A member that cannot be verified sends its database only if another voter's disk is the faulty one. If two
verified members differ, the difference is outside the records and their numbers, and either may be kept.

### Cluster identity

A node's log client uses only the etcd cluster that first commits for it. A barrier returns the cluster's ID before its first
request to each server certificate. A node that keeps running through a recovery
thus stays without a quorum, even if the new cluster has the old addresses. If it has two of them, the node exits.

### Limits

- **Damage that makes etcd hang delays a cold start by a timeout of 30 s,** and by another of 60 s if that member's verification is needed.
- **Stopping a member before it installs a snapshot needs Linux's directory notifications** (`F_NOTIFY`).
  Without them, a member serves the leader's database at once, and checks it within 2 s. Clients refuse
  damaged records, but cannot notice that such a database lacks its last record.
- After a failed cold start, a voter verifies a copy of its data. That needs 192 MiB plus the size of `etcd/current/`, and the database's size again if it exceeds 128 MiB. It is impossible during a `NOSPACE` alarm.
- With two or three full disks, a reserve of 128 MiB covers one cold start. It is allocated again once 320 MiB are free, and needs a file system that honors `posix_fallocate`.
- Disaster recovery from one disk opens a copy of its data with `--force-new-cluster`. It has no second copy, and checks only the records' checksums and order.

### Voters

Three nodes vote, and any other is a spare. `fedpace status` lists the current `voters`. The cluster replaces one by itself:

| The voter | Is removed after | A spare is promoted after |
|---|---|---|
| Has stopped, and its host refuses connections | 5 s | 30 s from the stop |
| Does not answer either other voter | 15 s | 30 s from its last answer |
| Answers, but does not vote | 45 s, if a spare runs | That removal |
| Shares a failure domain, while another domain has a node but no voter | That node has answered for 30 s | That removal |

30 s is `repair.rebuild_after_seconds`; a vote waits at most 60 s for its node, and not at all if uploads depend on it. A promotion takes about 5 s, and prefers a domain without a voter. Until then, or without a spare, two voters remain. Both must run, but they can restart without the third. A voter that shuts down first removes an absent one.

A removed node that returns takes a vacant vote, and otherwise is a spare. Each removal in the last day, unless the node had stopped, quadruples the time for which it must answer without a gap: 2 s, 8 s, 32 s, and for a vacant vote at most ten minutes.
