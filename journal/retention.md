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

## The rules in release 0.4.0

### Garbage collection

A node deletes a file when no retained extent lies in it and the ledger no longer accepts a record that refers to it. Data of a write that was never committed therefore stays until its writer restarts, or with an archive or pruning until the writer closes the file. If a node cannot read a seal or a page of seals, it deletes nothing but policy states, and reports `maintenance_failing`. A lost page of pruned or archived seals only keeps every `ledger` file.

With erasure on, a node also handles an unreferenced file whose modification time has expired, or whose records were erased two hours ago. If it is still open, the node fences its writer, which may be down. If it holds live weights or payloads, the node overwrites the rest with zeros.

To bound its memory, a node tracks more than 4,096 retained files in groups of consecutive files, and deletes none of a group while one is needed.

### Archiving

History moves one seal at a time:

1. Each node uploads the extents that it wrote, reads them back, and commits a record. If a node is 30 s late, the next one does its share.
2. One node reads the `marker-NODE-INCARNATION` object of another node's current incarnation, which shows that the storage is shared. It verifies the checksum of every object of the seal, and uploads a missing, corrupt or unreadable one again. It then commits a record for the whole seal.
3. Each node reads the unpruned extents of a file from the archives, verifies their checksums, and then deletes the file at once. Pending updates, the current version, the served weights and `ledger` files stay.

An extent that cannot be read, or whose object fails step 3 or a scrub, is logged as an `archive_gap`. The nodes keep its file until the publisher has archived it, or it is pruned. Before format 3, or beyond 1,000 gaps, a node that fails step 3 only keeps its own copy and reports that. Before any object is uploaded again, another node must read a temporary `probe-*` object, which a private copy of the directory lacks.

Erasure deletes an object that starts in an erased seal, unless a retained seal or replay needs it. Weights that replay needs first get their own object, and so do such payloads while erasure is late. A sweep repeats that for all erased seals, after each start and then hourly, or less often if it takes over six minutes. It also deletes objects that no seal names, as after a recovery, once their modification time has expired. Those must be this installation's: an `owner-*` object or a seal names the process that wrote their file. That seal may be only in the archive, where its snapshot names the installation.

### Pruning

```sh
fedpace config set DIR retention.prune_after_versions=1000
fedpace config set DIR retention.erase_after_days=29
```

**Pruning cannot be undone.** The publisher logs a record that names the newest seal at least this many versions or days old, and replay starts from that seal's snapshot from then on.

| | After pruning |
|---|---|
| `verify` and `export` | Cover the versions from that seal on |
| Downloading an older version | 410 `pruned`, except for the served weights |
| Rolling back to an older version | Refused |
| Receipts, sealed records and the list of versions | Kept |
| Pending updates, also those that were pending at the seal | Kept |
| A model that a later rollback restored | Kept under the rollback's version |

Choose a `prune_after_versions` above the number of versions that appear during a device's slowest download. The disks hold the payloads of about 1.5 × `prune_after_versions` versions, plus two seconds of uploads. Space is reclaimed in whole files, so also allow for the open ones: up to `storage.max_file_bytes` each, for every process that writes to the node. A worker with few uploads can hold back as many full files.

| | `prune_after_versions` | `erase_after_days` |
|---|---|---|
| Purpose | Bounds the disks | Lets you promise erasure |
| With an archive | Waits for it, and deletes nothing from it. Clearing `archive_url` asks for confirmation | Does not wait for archiving, and deletes payloads, models and snapshots from it |
| A seal is due | Every `prune_after_versions / 2` versions | Every hour, or every tenth of the age if that is shorter |

With both and an archive, pruning by version also waits while an update that was pending at the last erased seal has not expired, as after a long idle period. If erasure is then turned off, its former age applies.

Do not expire the archive's objects with a lifecycle rule: replay needs some that are older than its first version.

### A full disk

At `storage.reserved_disk_bytes` of free space, a node refuses uploads with 503 and takes no payload copies. The reserve is left to the ledger, models and seals, so pending updates are still published. It is at least three times the current version's weights and policy state, which is 2.4 GiB for 11 million parameters. Even with pruning, the seals and the current version keep about four policy states besides that. As any node's disk fills, seals come earlier, so that an archive or pruning has something to remove. Each seal copies the policy state, so an early one waits for as many bytes of payloads, or with an archive until no update is pending. A voter also keeps 128 MiB allocated, so that etcd can start on a disk that something else has filled.

`days_until_full` extrapolates the growth of the node's own files over the last day, from peak to peak. It is empty while they do not grow, and ignores other users of the disk.
