# Voter membership

## Problem

Up to 0.3.0, seven nodes stopped for good after two voters were lost one after the other, and one clean
restart beside a dead voter stopped three. The cause is [the start gate](etcd-start-gate.md): a restarted member needs both
others, and a cold start needs all three. The voters must become a role. The hard part is that a cold
start has no ledger, so it must learn who the voters are from disks of which one may be old.

## The first argument is false

It was: remove an absent voter; a cold start needs all current voters; while there are two, every commit
is on both disks, so one old disk loses nothing. The model refutes it in three ways, each with one faulty
disk among the current voters. A, B and C are the first voters.

1. **Two voters do not have every commit.** etcd commits a change under the old membership, and it
   [takes effect when applied](https://pkg.go.dev/go.etcd.io/etcd/raft/v3#hdr-Implementation_notes).
   So A and C can commit C's removal while B lags. If A's disk is then lost, only C has the last commits.
2. **A removed voter that still runs forms a second cluster with one old disk.** C is cut off and removed.
   A and B cold start, B from a disk that predates the removal. B and C are a majority of the membership
   that both know. B may also be empty under its old member ID, or intact with a commit index that was not
   fsynced. `test_etcd_assumptions.py` shows the old disk's case on etcd 3.4.23: an acknowledged key is gone.
3. **Former voters can impersonate the cluster.** C and then B are replaced. B is reinstalled, C returns
   as it was, and A is restored from an early copy. The three look exactly like the first cluster with one
   empty disk, which today's cold start accepts, while the real cluster may run elsewhere.

The second case needs no new protocol: `node replace` also leaves a removed member, if its machine is only
cut off. Up to 0.3.0, only the manual's advice to keep that machine off prevented it.

## The protocol

The *roster* is the set of nodes that a cold start needs. It has two or three names, always includes
etcd's voters, and has an *epoch* that counts its changes. etcd holds the roster and at most one
unfinished *change*: the removal or the promotion of one etcd member ID. Each node keeps a copy of the
roster in a file beside etcd's data. So **the roster grows before etcd's membership, and shrinks after it.**

| Step | Recorded | etcd's membership |
|---|---|---|
| 1 | Record "remove ID c" | |
| 2 | | Remove c. Any node may repeat this |
| 3 | | A and B each apply the removal, then commit a barrier |
| 4a, no spare | Roster {A, B} | |
| 4b | Roster {A, B, D}, "promote ID d" | D starts empty as the learner d, and catches up |
| 5 | A, B and D fsync that roster | Promote d |

A rejoin is the same with D = C. It keeps the epoch, and skips the fsyncs if a promotion has already
ended under that roster. A cold start takes the newest roster among the
nodes that answer, and runs today's procedure on its nodes.

| Rule | Without it |
|---|---|
| `START_GATE`: a stopped member starts only in a cold start, or as a new learner | An old disk and a lagging member elect a leader |
| `TWO_VOTERS`: a voter is removed only from three | One disk has the only copy of a commit |
| `ONE_CHANGE`: a recorded change is never cancelled, and the next waits for it | etcd's calls have no condition, so two delayed removals leave one voter |
| `ABORT_BY_REMOVAL`: a promotion is abandoned only by removing that ID | A delayed promotion creates a voter outside the roster |
| `SETTLED_PAIR`: a name leaves the roster only after step 3 | Case 1 |
| `NEWEST_LOG`: the first member gets the newest log, even a removed member's | Case 1, before step 3 |
| `STORE_BEFORE_PROMOTION`: both voters fsync the new roster first | The only one that did is restored, and the two start without D's commits |
| `STORE_AFTER_BARRIER`: a node stores only a roster that it read after a barrier | An empty disk copies a former voter's roster, and becomes a second old disk |
| `NEWEST_ROSTER`: a cold start uses the newest roster that it hears of | An old disk's roster omits the node with the last commits |
| `WHOLE_ROSTER`: it needs every node of that roster | An old disk and a lagging one start |
| `EMPTY_DISK_NEEDS_ALL`: if one of them has no roster file, it needs every node of the cluster | Case 3 |
| `ISOLATED_START`: its two members accept only each other until both have applied one log | Case 2 |
| `STORE_BEFORE_ADDITION`, `ROSTER_FROM_LOG`, `STORE_ONLY_INCLUSIVE` | [A voter that a cold start adds](#a-full-disk-in-a-pair) is unknown to a later one |
| `SHRINK_ROSTER`: step 4a | Nothing is lost, but two voters cannot restart |

`test_membership_model.py` has a schedule for each loss, and checks that the rule prevents it.

**Why the newest roster is right.** No node outside roster e becomes a voter until two nodes of e have
fsynced a later roster. At most one of them is old, so a cold start under e hears of the later one, unless
the other is empty. In that case it asks every node, among them a current voter with an intact disk.

**The fault bound** is one faulty disk at a time. An empty disk stops counting once its node is removed
and both voters have every commit, so any number of former voters may be reinstalled. An *old* disk counts
on a former voter too, until that node has stored the current roster. "A removed voter never forms a second
cluster" cannot hold beyond that: two restored disks of an earlier roster are that cluster.

**The price** is that a cold start with an empty disk needs every node, or an operator who declares the
missing ones lost. With three nodes, that is today's rule.

## The model

`tests/log/membership_model/` is a breadth-first search in Python. An election and a commit are one step by
any majority that could perform them, in the configuration that the leader has applied. Membership calls
are delayed without limit. Disk faults, cold starts and their interruptions are unlimited in number; an old
disk has any earlier log with any earlier roster. Only the number of removals and additions is bounded.

| Property | Checked |
|---|---|
| No member that lacks a commit can be elected, and no quorum is one disk | In every state |
| A cold start is possible if all nodes answer, whatever the old disk holds | In every state with a stopped roster |
| Service resumes and the change finishes without another fault | By backward reachability, from every state |
| The cluster reaches a state that its current voters alone can restart | The same |

Every property holds at these sizes. The first removal is always that of C, which loses nothing by symmetry.
The largest takes about 15 minutes.

| Nodes | Changes | States |
|---|---|---|
| 3 | 2 (in CI) | 31,074 |
| 3 | 2, and two provisional rosters | 70,737 |
| 3 | 3 | 221,970 |
| 3 | 4 | 249,779 |
| 4 | 3, the second adds C again | 617,093 |
| 4 | 3, the second adds the spare | 1,780,505 |

The last three rows predate the steps `add_voter` and `add_node`. With them, four nodes were searched only with one
change; two changes and an added node did not finish in ten minutes. The last two rows together are the default of `make check-membership`. Two complete replacements by spare
nodes need five nodes and four changes, which was not searched; only the argument above covers that.

`make check-membership ARGS="--node-count 4 --change-count 2"` runs a size, `--changed-nodes` fixes the
nodes of the first changes, and `--disable RULE` prints a shortest counterexample.

**Not modelled:** Raft's terms and uncommitted entries (logs are prefixes of one history), snapshots and
trimming, damaged databases, an `add_voter` that is interrupted before its commit, the refusals for two lost disks and
the wait after a proved old disk, bootstrap, the nonces (assumed to make the
reports atomic), removals from the node list, addresses, and time. The search proves that progress is
possible, not that a scheduler achieves it. The rules against flapping and for failure domains below only
select among modelled steps, so they are safe, but their effect is unchecked.

## Wrong guesses

- **Read the voters from the newest WAL.** Dropped on paper: a rejoin moves the WAL aside, and with it the
  only evidence that the pair has changed. It also needs more of etcd's private format.
- **Stopping the roster's members is enough,** as it is today. The first search found case 2 after 1,857 states.
- **Isolation can end when both logs are equal.** The second search found that a member with an equal log
  can still have the earlier membership applied, and commit with the removed voter.
- **Model every crash and each step of the isolation.** Three nodes and two changes had 47,984 states, and
  four nodes did not finish in a minute. Crashes only disable steps, and an isolated pair has two outcomes.
  With those and smaller reductions, which the code explains, the same size has 9,129.

## The isolated start

`tests/log/etcd/test_replaced_voter.py` reproduces case 2 through the supervisors. node3 is paused and
replaced at another address. A cold start chooses node1 and an old disk of node2, and node1 crashes. The old
machine resumes, and is elected by node2. Without the fix, it acknowledged sequence 11 again, of 37. That
node2 had no client port did not help, since the old machine has one.

`StopReport` now carries the node's certificate, and the second member's `StartCommand` that of the first.
Until its restart with the client port, the second passes that one and its own as `--peer-trusted-ca-file`.
`node replace` issues a new certificate, so the old machine has neither.

The plan differed in two points:

- **It isolated both members.** The first starts before its partner is chosen, so that would cost a
  restart. It is unnecessary: the first has every committed entry and applies every membership change of its
  log, so it refuses a removed member. A member that it still lists is a real voter, and whatever the two
  commit is in the first's log. This is an argument; the model treats the pair's start as one step.
- **It added two barriers** to get the commit index on disk. The defragmentation and the fingerprint already
  commit one each.

Limits, of which the first and the last were [narrowed later](bugs/old-machine-joins-cold-start.md):

- If the coordinator or either member runs 0.3.0, the start is not isolated, and works as before. The second
  member could instead find its partner by `attempt_id` and take the certificate from a handshake. That would
  protect only a cold start during one upgrade, so it was not built.
- A certificate that is renewed during the isolation can fail that attempt. The next one reads the new file.
- An empty second member takes the same path, but no test lets an old machine reach it.
- A machine that was moved by copying its credentials, without `node replace`, shares its certificate.

## Two old disks

They exceed the fault bound, but an operator can restore several machines. In the scenario `cut_off_old_disks`,
three former voters returned with two, reached no other node, and served version 10 beside the real cluster's 160.
A cold start already asked every spare for 1 s, and such a node exits once it hears of the real voters.

| Option | Verdict |
|---|---|
| Every cold start needs a majority of all nodes | It breaks guarantee 16 without a faulty disk: nine nodes that have lost six could not restart. It misses clusters of up to five nodes, and any that has grown since the copies |
| The same, without the nodes recorded as absent | It still breaks 16 after a power loss from which only the voters return. Not built |
| Refuse disks that have been off for long | A wrong clock is within the guarantees, and so is a long outage. Not built |
| After a proved old disk, every node, as for an empty disk | One dead spare would stop a start that the guarantees cover. Not built |
| **After a proved old disk, half of the spares, rounded down** | Built |

A committed entry was on two disks. So if one log's commit index exceeds the ends of both others, a disk is old
for certain, and nothing shows whether a second one is. Voters commit at least two entries a second, so this catches
three disks unless the newest two stopped within about a second of each other.

**The price:** one old disk beside a lagging voter, with more than half of two or more spares down, now waits for
a spare or for `lost-nodes`. Before, it started by itself. A pair is exempt, because it lasts only while no spare
answers, and so are clusters of three or four nodes.

With that rule the scenario passed, with 10,681 acknowledgements.

**No evidence reveals the rest.** `test_former_voters.py` pauses all three voters, copies their disks, replaces
them and restores two. It checks that the three disks equal, byte for byte, those of a crash at that instant, and no
other node answers in either history. Guarantee 16 requires a start after the crash, and a second test requires it too.

## A full disk in a pair

With A and B voting and B's disk full, release 0.3.0 started A with C. Once C had left the roster, nothing started.
Giving C a vote is safe only if every later cold start needs C, also one with an old disk of A. So B must record it.

| Option | Verdict |
|---|---|
| B deletes its roster file, and counts as empty | After an interrupted attempt, every node is needed, even once B has space |
| Record the roster in etcd while A and C run without clients | An interruption leaves a voter outside every roster, which is a new kind of state |
| Store a roster with a far higher epoch | An unused one on an old disk would outrank the real rosters for good |
| **Store a provisional roster that ranks between etcd's last one and its next** | Built. etcd's epochs step by two. The cold start then takes its existing path |

Each write of the roster file allocates the next one's blocks, so a full disk can still store it. That does not hold
on a copy-on-write file system, where the start waits for space as before. Only the last removed voter is recalled,
so two provisional rosters never share an epoch. `unusable_voters.full_disk` passed with its original sequence on a full
ext4: 22 faults and 57,733 acknowledgements.

Adding `add_voter` to the model needed three rules, and the existing code broke two of them:

- **`ROSTER_FROM_LOG`.** The files can be behind etcd. With the roster {A, B} in etcd and {A, B, C} in the files, C
  got a vote at once. A later restore of A to a copy with {A, B} then started without C's commits. The state now comes from the
  first member's whole log. The plan was to read it from that member, but etcd serves no client without a quorum, so
  the verification's private copy returns it.
- **`STORE_ONLY_INCLUSIVE`.** A reader looked for a voter outside the roster only if that had two names. With
  {A, B, D} in etcd and D still a learner, nodes would have stored a roster without the voter C.

The first search did not end, because interrupted attempts can write provisional rosters without limit. It now
allows one, unless `--provisional-count` says more.

## What was built

| File | Job |
|---|---|
| `log/etcd/roster.py` | The roster, the `VoterState` beside the manifest, and the file `etcd/roster` |
| `log/etcd/voter_changes.py` | Steps 1 to 5, each a compare-and-set. The rules' names are in its comments |
| `log/etcd/roster_tracker.py` | Finding the newest roster, and the three rules of a cold start that concern it |
| `log/etcd/supervisor.py` | Runs on every node. A spare's member is `waiting`, and joins on an invitation |
| `log/etcd/candidacy.py` | When a stopped node joins |
| `server/redundancy/voter_planner.py`, `voter_manager.py` | Whom to remove and to invite, and the observations for that |
| `ledger/voters.py` | `VoterRecord`, which tells placement, the publisher and the failure domains who votes |

### Where it differs from the plan

- **The state is in the manifest's value, not in ledger records.** A record can be read only by a replica that
  has loaded a snapshot from other nodes, so a rejoin would have waited for that, and the tests of
  `tests/log/etcd`, which have no replica, would have tested another path. A key of its own is impossible:
  every revision must write the head or the manifest, or the check of the numbering fails. The manifest already
  has a compare-and-set, which the anchors understand.
- **The ledger lists three voters at all times,** the last three that held a vote. It changes only before a
  promotion. With two sites, the removed voter of the smaller one thus stays the one that receipts wait for,
  so its removal needs no special rule, and the other two can restart. The plan forbade that removal.
- **`Member` has no new fields.** A spare takes the two ports after its peer port, which every release's layout
  has left free, and etcd ports in the ledger still mean a voter.
- **Every change of an address or of the node list raises the epoch.** One number then orders all rosters. The
  first epoch is the time, so that the rosters of a recovered cluster are newer than those on old disks.
- **A rejoin does not ask the other two to store an unchanged roster.** The first version did, and four tests
  failed in which a voter's supervisor is paused while its member works. The model got `is_roster_stored` first.
- **The upgrade does not wait for the voters.** Once the format is 4 and all three run, one of them creates the
  state. Nobody removes another voter until all three have stored it, which ends their unrecorded rejoins. A disk
  without a roster file counts as empty, which is stricter than an old disk at epoch 0.
- **A voter reads the roster from its own member.** Reading through any member crashed etcd in two tests whose
  leader has a damaged database, and adds probes to an outage. For the same reason, a rejoin that has received
  damaged data reads nothing more from its sender.

### Timeouts

| Evidence | Removal after | Why |
|---|---|---|
| The host refuses connections | 5 s | A restarted member rejoins empty anyway, so the removal costs nothing |
| Neither voter gets an answer | 15 s | A voter that was only cut off can no longer stand in when a second one fails. The plan's 5 s would pay that for every short partition |
| The same, while no spare could take the vote | 5 minutes | See [below](#a-silent-voter-without-a-successor) |
| A voter shuts down beside an absent one | 2 s | It could not restart otherwise. A shutdown of all nodes at once removes nobody |
| It answers, but does not vote | 45 s, for a successor only | It does not block a cold start |

The vote stays reserved for `rebuild_after_seconds`, as the node's copies do, because models and seals are
placed on the voters, and a restart should move neither.

**Distant sites.** At 80 ms, moving a vote back once left two voters for 26 s. The removed voter rejoined before
the roster had dropped it, and three nodes were invited within 10 s and removed each other's learners. A member
that was removed by another node now waits 15 s, and nobody is invited while the last invited node is joining.

**A site that has just returned.** On six machines in three sites, a partition of 20 s ended a second after the site's
voter was removed. That node was not eligible for another 2 s, and the invitation of its neighbor timed out on a
connection from before the healing. The next candidate was in a site that had a voter, and losing that site later stopped
the service. A vacant vote now waits for a domain without a voter while one of its nodes answers and is eligible within
10 s, for up to four invitations. A longer wait would be worse than the second voter, since two voters survive no loss.
The move back still needs 30 s of answers, which bounds the changes under a flapping link.

**Flapping.** A node must answer without a gap for 0.5 s, times four for each of its removals in the last day.
A removal after a refused connection does not count. A link that fails every five minutes gets its vote back four
times a day where no spare exists, and twice where its domain has no other node. A vacant vote waits at most ten
minutes. A working voter is replaced only to reach one more domain, and its own removals then count too, so a
successor that can never join is tried ever more rarely.

### A silent voter without a successor

In `unusable_voters.catch_up`, one of three nodes is paused for a minute, and the leader dies as it resumes. Release
0.3.0 published again from the other two. With a removal after 15 s, nothing did until the leader returned.

No protocol has both properties at once. Once A's disk says that A and B may restart without C, B and C must not
commit without A: an old disk of B would then start with A, and lose those commits. So the timeout only chooses which
second failure is tolerated. Most pauses and partitions are short, and a dead machine stays away for hours, so
the vote is kept for five minutes. A crash of another voter in that time waits for the silent one, as in 0.3.0. A clean
shutdown still removes it first.

### Readiness

`/ready` followed the ledger's list, so a spare failed it for 3 to 5 s of its promotion, and a voter whose vote moved
to another site for about 14 s. Following the roster instead would call a restarted voter ready before it has rejoined,
and a rolling restart would then stop the next one. So only a planned move is exempt, for at most 60 s: the invitation
tells the spare, and a call before the removal tells the voter.

### A removal stalled the ledger

In two of four removals of a machine whose link was down, nothing was acknowledged for 8.7 and 9.6 s. The
first guess was etcd's queue of HTTP posts, but its source cancels those, and on loopback neither a paused member
nor dropped packets reproduced it. With send buffers of 64 KiB, five of eight removals stalled for over 2.5 s. The
leader's stacks showed `removePeer` waiting for a stream writer, with the transport's lock held. Heartbeats to a
silent member fill the socket after about 15 s, and that write then blocks for up to 5 s.

| Option | Result |
|---|---|
| Remove at another time | The buffer's size and the load decide when it fills |
| Set `TCP_USER_TIMEOUT` on etcd's listener | Needs `pidfd_getfd`, which containers forbid. Not tried |
| Let the follower lead, wait 5.5 s, then remove | Chosen first. Longest gaps of eight removals: 0.2 to 0.4 s six times, 1.4 s and 3.1 s with 64 KiB. `sites.distant` later stalled for 10.4 s with it |
| **Request the silent member's streams in its place, and close them** | Built: `log/etcd/streams.py` |

**The wait had two errors.** A write blocks for 10 s, not 5, presumably because the TLS alert that closes the connection
then blocks too. And the wait only chose another time, at which either member's buffer could be filling. The failed run
was first blamed on four commits since the scenario's last pass, but its source passed the next run, and the stall needs none of them.
etcd keeps only the newest request for a stream, and replaces it without the transport's lock. So a blocked write now delays the
removal instead of the commits. Every removal does this, also that of a rejoin or a shutdown, which had no protection.

One run per cell, with a paused follower and send buffers of 8 KiB, which fill after about 3 s. Each is the longest time without a commit, in seconds:

| The removal begins after | 3 s | 6 s | 9 s | 12 s |
|---|---|---|---|---|
| Without any protection | 10.1 | 7.6 | 5.1 | 2.0 |
| With the wait, and 2 s for the checks after it | 1.1 | 1.0 | 6.1 | 5.9 |
| With closed streams | 0.2 | 0.3 | 0.2 | 0.2 |

The price is a dependency on etcd's peer protocol. If a later release refuses the request, the removal goes on without it, and
`test_pair_commits_during_the_removal_of_a_member_whose_stream_is_full` fails.

### Results

On three cores of a machine with a load average of 40, under light traffic in network namespaces:

| Case | 0.3.0 | Now |
|---|---|---|
| Seven nodes lose a voter, and 90 s later a second | Stops for good | A spare votes after 34 to 38 s |
| Both other voters restart, 10 s after the third was lost | Stops for good | No acknowledgement for 10.6 s, the restart included |

A check by another model on separate machines (three sites 80 ms apart, power losses, 97,870 acknowledgements) found
no violation. The vote was restored 47 to 53 s after each of seven single losses, and after 70 to 73 s when all
machines lost power during the change.

The restart took 30 to 36 s at first: each start asked the removed voter for its clock twice, with a timeout of 10 s.

### Limits

- `EMPTY_DISK_NEEDS_ALL` asks the nodes of the roster in use. A restored disk, an emptied one and a node that
  died before any of today's voters was added can still start as their old cluster, if all three are started.
  The model shows that their disks equal those of a cluster of three with one empty disk, which must start.
- [Two old disks](#two-old-disks) from one instant can form a second cluster behind a partition.
- A node that dies between entering the roster and its removal blocks a restart of the other two for those
  seconds, as any voter does.
- Changes are writes, so none is possible during a `NOSPACE` alarm.

## Related findings

- **Slow name lookups.** etcd's dial timeout is 1 s plus the election timeout, includes the lookup, and has
  no flag. It dials the URLs in its member list, so addresses in `--initial-cluster` would not help. The fix
  is to register addresses there, which needs certificates for them and a change whenever one moves.
- **Newer etcd.** conda-forge's newest build is 3.4.16 and Debian 12's is 3.4.23, so none was tested.
