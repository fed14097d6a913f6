# Members that differ with valid checksums

## Problem

A review noted that a member whose hash differed from the others' counted as intact if its records'
checksums were valid. The question was whether one corrupted file can cause that. It can. A checksum
covers a record but not its number, which the writer cannot know. With 20 records, one bit changed in
a stopped member's `snap/db`, and a cold start:

| Damaged bit | etcd's behavior | Head versions of the three members |
|---|---|---|
| In the name `consistent_index` | It applied its whole WAL again | 41, 21, 21 |
| In the key of the last record | It did not count that record | 20, 21, 21. The next append reused an acknowledged sequence number |

All three members passed the gate. The fault harness had not found it: it corrupts etcd's files on
one stopped node, which then rejoins empty, so no member ever started from a damaged database.

## Options

| Option | Outcome |
|---|---|
| Fail `verify_records` on different hashes | Not enough. Clients use a member as soon as it has a quorum, before the check |
| Read the bbolt file while etcd is stopped, and compare it with the WAL | Not built. It needs a second file parser, and the WAL of a member that joined lacks the older entries |
| Each client confirms a new member or term with a second member | Not built. It adds a round trip to every failover, and still needs a way to choose between the two |
| Compare hashes before the quorum | Impossible: the members are at different Raft indexes, and a repeated suffix leaves the common prefix equal |
| **Start the two without their client ports, compare, and restart** | Nothing writes, so after a barrier the two must be identical. Only a cold start pays |

The fingerprint is the revision, the compaction revision, etcd's hash, and the position of the oldest
retained value. etcd numbers all later values from that one, but leaves it out of the hash.

If the two differ, each checks its records' checksums. If those do not decide, the coordinator pairs
each with the third voter in turn. The third must catch up from the log, because a snapshot would copy
the damage and then confirm it. If it is too far behind, nothing starts until an operator decides.

A joining member inherits the leader's database, so the check before a rejoin now also covers each
record's key and the oldest value's number.

## What failed

The first version required a catch-up from the log only after a mismatch. A review reproduced the
reused sequence number: after any failed attempt, the next one paired the first member with the oldest
log, which received the damaged snapshot and agreed with it. Retries now choose the oldest log only if
it needs no snapshot. Falling back to it after several attempts would keep a cold start available
beside one full disk and one stale voter, but would also keep that wrong answer, so the gate waits.

The old machine of a moved first voter is a second coordinator until it is disabled. In a review, its
attempts left a stale fingerprint on the new machine, which reported a false mismatch among three
members and crashed. A fingerprint now counts only with the ID of its attempt. Three such cold starts
then took 18 to 26 s without a crash. Two still logged one mismatch and retried: the old coordinator
cannot stop the new machine's member, through which clients wrote during the comparison.

The checksum pass after a mismatch was first retried until it succeeded. In one of 44 runs with a
flipped bit, it never did on the damaged member, and the start took 93 s through two timeouts. It is
now tried once, and the same sequence of flips took 6 s there.

## Results

| Test, with real etcd | Result |
|---|---|
| The two cases above; 3.4.16, 3.4.23 and 3.5.16 | The damaged member's first answer is right. Both are regression tests |
| One flipped bit in a key, a record's fields, a revision, the consistent index or a compaction revision, then a cold start; 3.4.23 and 3.5.16 | 101 runs, none with a lost or moved record or with different heads. All three ran again within 8 s, apart from the 93 s above |
| False mismatches: kills of two or three nodes under appends and a trim every 30 ms, some inside the gate; the same versions | 0 in 105 rounds |
| The third voter behind a snapshot | Refused with a reason. After the damaged node's data was deleted, no record was lost |
| A cold start above the quota | Passes the gate |
| From the start of three nodes to the first append, two cores, 14 runs each in alternating groups | 1.1-1.6 s before, 1.9-2.3 s after |

The choice between two copies has since moved to a [check of each against its WAL](etcd-single-copy.md).

## A damaged number on a running member

A read barrier returns the version of the head, which no checksum covers. With that byte lowered in a running member's file, the barrier returned 9 instead of 10, so a lagging node could answer from an older state.

| Option | Result |
|---|---|
| Require that the store's revision equals the versions of the head and of the manifest together | Not built then. It reads the manifest in every barrier, and one write of a foreign key would make every member look corrupt for good |
| Wait for the revision as well as for the version | Not built. It moves the follower's position into the barrier |
| **Compare with the value one revision earlier, whenever revision minus version has changed** | Chosen at first, and replaced by the first option in the last section. That difference changes only with a manifest or with damage, so it costs one read per seal and node |

A test that damages a running member's file missed the damage in 4 of 19 runs. Its bucket had about 1 KB, and bbolt stores smaller ones inline; etcd probably read a copy in memory. With 15 more records, 36 of 36 runs passed.

## Damage in a snapshot

A rejoin checked the leader's database before the transfer, and the limits listed the moment between the two. With one key damaged in that moment, the learner was promoted with head version 16 against the others' 17.

A learner refuses transactions, but serves its hash and plain reads. It is now promoted only if its fingerprint equals those of both voters, or of one whose records then pass their checksums. Requiring both would let a damaged follower block every rejoin.

The same damage had a wider path that no limit listed. A member that is paused for more than 5,000 entries gets a snapshot without passing the gate, and the leader's last check can be a minute old. That gave head version 35 against 36, so the next append through that member would reuse a sequence number. Its history was consistent in itself, so the comparison with the value one revision earlier could not find it.

| Option | Outcome |
|---|---|
| Stop a member that has no contact | Not built. A paused one cannot be stopped in time, and every loss of the quorum would need a cold start |
| Confirm each change of revision minus version with a second member | Not built. A member that has copied the damage confirms it |
| **Require that the versions of the head and the manifest add up to the revision, in every transaction** | Chosen. It needs no state and no second member. The price is the one for which it was first rejected: a foreign write stops the cluster. That is an outage after a forbidden action, against a wrong answer after listed faults. Disaster recovery skips the check |

A watch event has no manifest version. A follower therefore takes only events in consecutive revisions, and crosses each manifest with one range read.

| Test, with real etcd | Result |
|---|---|
| Both paths; 3.4.16, 3.4.23 and 3.5.16 | Regression tests |
| The sum's cost, in 3,000 alternating pairs on tmpfs | Append 2.12 to 2.14 ms, barrier 1.54 to 1.56 ms |
| False alarms: 240 rejoins under appends and trims every 30 or 500 ms, with and without snapshots, also of 3.5.16 into 3.4.23. The last 72 had the sum's check | None. The median rejoin took 1.5 s before and after, or 2.5 and 2.4 s with snapshots |
| A damaged key at a cold start, with the third voter behind a snapshot | Recovers by itself: the sum shows which copy is damaged |
| A damaged `consistent_index`, with the third voter 4,480 entries behind | Waits for an operator |

In that last case etcd applies its WAL twice, and the result passes every check of one copy. It has more records than the intact copy, but so has an intact copy beside one that lost its last entries. Neither length is evidence, so the gate did not guess. [Anchors](etcd-single-copy.md) later supplied the evidence, and [further damage](etcd-snapshots.md) showed that the sum alone was not enough.

The paused member's test first missed the snapshot in one run: the leader queues 512 messages for a silent member, and those held enough entries to catch up. It now fills that queue with single entries.
