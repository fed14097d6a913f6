# Deleting data safely

## Problem

Woodmere logs 1.1 TB a day per copy, and the largest fleets 1.1 GB/s. Uncommitted data, superseded
policy states, archived files and pruned files must all be deleted, by nodes that may lag, restart or
have an old disk, and no mistake is recoverable.

## One rule

A file is deleted when no retained extent lies in it and no future record can refer to it. "Retained"
starts at a floor, which is the later of the pruned and the archived sequence. Garbage collection,
pruning and archiving then share one code path, and repair uses the same definition.

The references come from the ledger at each start, and are kept in
[bounded memory](seal-pages.md#file-references). A catalog on disk would avoid that walk, but a
corrupt or stale catalog would delete live data. If a seal cannot be read, nothing is deleted.

## "No future record"

The design had one fence: a writer's restart. That is not enough for pruning, since a writer runs for
months:

1. A node stores a segment in file F, and is paused before it appends the record.
2. Everything else in F is applied and pruned, and F is deleted.
3. The node resumes, commits the record and acknowledges an update that has no payload.

| Option | Why not |
|---|---|
| Wait some minutes before deleting | A pause has no bound, and at 1 GB/s the minutes fill the disk |
| Punch holes for exactly the dead extents | Not in Python's `os`, Linux only; files are never removed |
| The writer reports files whose extents all committed | One timed-out append pins a file until the next restart; a repeated record can still arrive later |
| The writer fences itself periodically | Invalidates every upload in flight |
| **A record that closes the writer's files below a number** | One small record per file, only with retention on |

Models, policy states and snapshots need no such record. A node publishes and seals one at a time, so
once a later file of its incarnation is referenced, a record for an earlier one has lost its parent.
Policy states and snapshots get one file each, so a state is gone about a second after its successor.

Three more races were closed in the state machine: a rollback and an evaluation are invalid below the
pruned version, and a prune record is checked against the settings in force when it is applied. The
snapshot that the manifest names is kept even below the floor, since a starting node loads it.

## The archive

| Option | Outcome |
|---|---|
| Upload whole files | Needs a closed file and a complete local copy; a dead writer's last file never closes |
| **Upload the ranges that one seal refers to, assembled from verified reads** | Any node can do any share, and repeating it changes nothing |

A share belongs to the first recorded holder, not to a current member. With shares by current
members, a node could report its share as done, inherit more through a removal, and leave that part
unarchived while it counted as archived.

Found while testing:

- obstore does not fsync a local directory, and creates a missing one. An unmounted archive would have
  been written to the root disk. We fsync, and require the directory to exist.
- A directory that exists on every node but is not shared passes each node's read-back. The node that
  completes a seal now reads one extent of every share.
- A port of 99999, or a line break in a token, makes obstore panic. The URL is a logged setting, so
  that would have stopped every node at each start. Any failure now counts as an outage of the archive.
- Without credentials obstore asks the cloud's metadata address. We require the two variables instead,
  which rules out instance roles.

An extent with no good copy stops the archive. Skipping it would delete the damaged bytes, and "no
good copy" can be a passing read error on an embedded node.

## The forecast

Net growth since the start forecast a full disk within 0.02 to 0.05 days on nodes whose usage was
steady under pruning, because it counted the initial fill. It now compares the peaks of the earlier
and the later half of the last day.

## A disk that fills before the first seal

Only sealed payloads can be archived or pruned, and the default 8 MiB of records stand for 20 GB of
them. A smaller disk would fill first. Uploads then stop, so no more records arrive and no seal is
ever due: setting an archive would free nothing. The sealer now also seals when the unsealed payloads
exceed half of the space left above the watermark. Sealing at a fixed payload size would have cost
1,000 seals a day at 1 GiB, each of which was then a permanent entry in every node's state.

## Keeping up

One node wrote 8 MB segments at 1.0 GB/s for 40 s, with a version every 1.1 s, a seal every second
version and `prune_after_versions=2`. Its files peaked at 5.4 GB: four versions, and about a second
for the close, prune and collection steps, which each poll twice a second.

At first every node read the whole snapshot at each prune, only to learn which extents were pending at
the seal. That is 480 MB per node at 10 million devices. The seal now has a checksum for the
snapshot's first part.

## Figures from one-off scripts

These were in the documentation until every figure there got a command. They are for the storage
layer alone, on one VM with 32 shared cores and one virtual disk under ext4, at a load average above
40, and from before seals had spans.

| Figure | Value |
|---|---|
| Peak disk use at 1.0 GB/s for 40 s; one node, a version every 1.1 s, `prune_after_versions=2` | 5.4 GB |
| Refilling an empty disk with 200 KB extents | 63 MB/s at the default limit, 92 MB/s without it |
| Archiving to a directory, with the read-back, per node | 110 MB/s |
| The background walk after a start | 23 CPU-µs per record: 2 minutes per day of history at 63 uploads/s |
| Replicating a 480 MB snapshot to three nodes | 2.6 s, with 36 MB of extra memory |

## Do the tests notice?

We removed or weakened 13 safety conditions, one at a time, in garbage collection, retention, the
state machine, the writer and the possession check. The tests caught 12. The survivor, an evaluation
below the pruned version, now has a test.
