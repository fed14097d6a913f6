# A cold start from one good copy

## Problem

Guarantee 16 had three known counterexamples, each with a single faulty disk. All three ended with a
cluster that waited for an operator:

1. A database with a wrong applied index passes every checksum. Only the third voter could show which
   of [two differing copies](etcd-divergence.md) was right, and not if it needed a snapshot.
2. Damage had spread from the leader to a lagging member, so only one database was usable.
3. The newest log was on a full disk whose [reserve](etcd-start-gate.md#a-cold-start-on-a-full-disk) was spent.

They share a cause. The gate needed two particular members, because it could trust a database only by
comparing it, and a log only by starting its member.

## Trusting one database

| Option | Outcome |
|---|---|
| Compare the database's last records with the WAL's | Rejected on paper. A WAL that is applied twice leaves the same suffix, and retries make equal records legitimate |
| Save a checksummed snapshot of the database, and rebuild from it | Not built. It must be newer than etcd's own last snapshot at every instant |
| Bring the third voter up to date from a WAL, as a tie-break | Not enough. Two WAL files reach back only 64 to 128 MB |
| Store (Raft index, revision) in a file | Not built. etcd returns no atomic pair, and it is one more format |
| **Commit a marker that reads the versions, then an entry that names the marker and its result** | Chosen. The WAL alone then gives the versions at its end. It costs two entries per member every 2 s |

The check runs on a private copy, as disaster recovery does. A check in place needs a partner for a
quorum, and the partner would have received the unverified database by then.

Verifying in every cold start would be one path instead of two. It was rejected because it needs about
300 MB of free space on each voter, so attempts alternate.

## Using a log without its member

| Option | Outcome |
|---|---|
| Skip the full disk's longer log | Unsafe. It cannot be told from the case in which the second log is an old disk |
| Allocate etcd's own files in advance | Not built. etcd truncates and reallocates its WAL at each start |
| Run the member from memory | Not built. It forgets its vote, and containers have 64 MB there |
| Propose the missing entries again | Unsafe. A crash leaves a higher term with only some of them |
| `--force-new-cluster` in place | Not built. A failed verification would leave the newest log with the other members removed |
| **Append the missing entries to another stopped member's WAL, by Raft's own rule** | Chosen. An interruption leaves a longer prefix |

If the third node was removed for a rejoin, the full disk is one of only two voters. The gate then writes
the entry that adds the third node into the newest WAL, in a term that no leader has had.

## What failed

The first version passed its own 15 tests. An independent review then broke it with single flipped bits:

| Flipped bit | Effect | Fix |
|---|---|---|
| The revision stored with the manifest or the head | The member wrote a false anchor into all three WALs. The intact members failed verification and were emptied | Anchors hold versions, which the sum check covers, and a member uses only its own |
| The revision stored with a record | The copy passed verification, and replaced the intact one | A value must be found at the revision that it names |
| The same, in the record at which a trim ends | **The trim deleted four later records on all three members.** This defect was older than the change | `find_position` confirms its result |
| The type of a WAL record, which etcd's CRC omits | A hard state read as an entry whose term was a member ID. It ranked newest, and was copied over an acknowledged entry | The fields must fit the type, or the member does not start. Rejecting the record was not enough: etcd replicated it by itself |

With an applied index of 2^40, etcd skips every new entry. The first attempt and the verification each
waited for their timeout, so recovery took 66 to 95 s. The verification now tries its barrier once: 39 s.

Requiring a verification before every copy also refused starts that had worked, such as an empty disk
during a quota alarm. A fault on another voter's disk now counts as evidence that the first is intact.

The review of case 2 found that a rejoin trusted two equal hashes. After damage had spread, that would
have replaced the last intact copy. A rejoin now always reads the leader's records.
