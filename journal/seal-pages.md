# Memory that does not grow with the seals

## Problem

Every seal's descriptor stayed in each node's state, and so in every later snapshot: 554 stored bytes
and 46 Python objects per seal in memory, and a quadratic total on disk. A search for other growth
found garbage collection's dictionary with one entry per retained file, and the lists of all sealed
extents and all file names that it built twice a second.

## Seal descriptors

| Option | Outcome |
|---|---|
| Each seal points to the one before | Constant state, but a late retry reads one seal after another, and replay needs the opposite order. Not built |
| An index in a local database | A second copy of the ledger that can be stale or corrupt, and that an empty disk lacks. Not built |
| A copy-on-write B-tree | One root in the state, but the sealer must read to write, and superseded pages need an owner. Not built |
| **An append-only tree whose top is the state's list** | No page is rewritten or read by the sealer. A page is a `ledger` extent of the seal that wrote it, so the read-back before a trim, repair, the archive and the export needed no new rule |

A page carries its last sequence and version and its range of base versions, which is all that a
search needs. An old list is a tree without pages, so no migration exists: the next seals page it.

Three consequences:

- The state machine cannot read pages, and it used to look up the seal of a prune record. The record
  now carries that seal's version.
- An earlier build ignores unknown fields. With pages in a new field it would have seen only the
  recent seals, and deleted the files of all others. A page is therefore an array within the old
  list, which such a build cannot decode.
- A longer seal record can exceed the smallest `seal_bytes` by itself, and an idle node would then
  seal forever. It no longer counts towards the next seal.

A three-node cluster with 83 seals and pruning was upgraded node by node between uploads, and then
lost one disk. All 149 receipts were unchanged, and its export replayed. No release wrote the earlier
form, so the code that read seals without spans and prune records without a version was later removed.

## File references

Rewriting garbage collection as a sweep without per-file memory would have touched every condition
that keeps data alive. Instead the table may err in one direction: above 4,096 entries, consecutive
file numbers share an entry. That can only delay a deletion. Entries split again as the table
empties, or one long history would leave it coarse until the next restart.

The cost: with a coarse table, a file that was never committed stays as long as its neighbours do.

What still grows is one entry per kind of file for each start of a node. We estimated 1 KB;
`tracemalloc` over 20,000 simulated starts gave 3.4 KB, or 1.7 KB once an archive or pruning has
removed all but the `ledger` files. A table of the highest file numbers had kept every incarnation,
though the fence already closes the files of all but the latest. Without those it is 2.2 and 0.5 KB.
The rest tells a fenced incarnation's committed files from its uncommitted ones. Merging incarnations
would bound it, but keep uncommitted files forever. A start that commits no file adds nothing.

## Results

The storage layer of one node, sealing in a loop, without the node's periodic `malloc_trim`:

| Seals | Before: allocated Python blocks | Snapshot, bytes | After: blocks | Snapshot, bytes | Resident MiB |
|---|---|---|---|---|---|
| 0 | 265,512 | 1,990 | 267,096 | 2,073 | 75 |
| 2,000 | 361,278 | 1,108,724 | 291,295 | 13,508 | 83 |
| 4,000 | | | 283,683 | 13,864 | 106 |
| 8,000 | | | 283,674 | 13,527 | 108 |
| 12,000 | | | 282,288 | 14,207 | 108 |

The step in resident memory after 2,000 seals came with no more Python objects. We did not find its
cause; the scrubber's first large reads are a guess.

A whole embedded node with pruning (`python -m benchmarks seals`), both builds at the same time, one
run each, in MiB:

| Seals, about | 500 | 1,150 | 1,800 | 2,400 | 3,200 |
|---|---|---|---|---|---|
| Before | 114 | 137 | 145 | 145 | 155 |
| After | 113 | 132 | 131 | 133 | 129 |

That is about 10 KB per seal before, five times the earlier estimate, which had counted only the list.

## A burst of late retries

On starved cores, late retries kept timing out for 270 s after the load had ended. It was not only the cores. A receipt takes one read per seal that covers its base version, all lookups shared the disk, and a lookup continued after its client had left. So none finished in time, and the retries kept it that way.

To reproduce it, 4,000 devices uploaded for one base version in 80 batches, with `seal_bytes` at 1 KiB. All then asked one embedded node for their receipts at once, with a timeout of 3 s and a retry after 1 s, for at most 45 s. One run each, on two cores:

| | Answered | The last answer after | Resident memory |
|---|---|---|---|
| Unbounded | 450 | 3.3 s | 449 MiB |
| Eight lookups at a time, the newest first, 503 after 10 s | 4,000 | 31.5 s | 178 MiB |

Arrival order was not tried: a queue longer than the clients' timeout serves only clients that have left. Cancelling a handler when its client disconnects would need a read on every waiting connection, and would still let the live lookups slow each other down.

## A burst of downloads of old versions

Downloads had no such bound. Three nodes on four cores held 4,000 versions of 200 KB, all sealed. 4,000 devices each asked for a different one at once, and retried on the next node after 1 s, for at most 60 s. One more device kept publishing. One run each; a node starts at 95 MiB:

| | Nodes asked | Answered | The last answer after | Peak memory | Longest gap between versions |
|---|---|---|---|---|---|
| Before, with a timeout of 3 s | 3 | 143 | 23 s | 617 MiB | 23 s, and then none was published |
| After | 3 | 4,000 | 2.3 s | 170 MiB | 0.4 s |
| After | 1 | 4,000 | 8.5 s | 344 MiB | 0.9 s |
| Devices that pause for 5 s before reading, with slots alone | 1 | 4,000 | 21 s | 901 MiB | 0.6 s |
| The same, with at most 512 old versions in responses | 1 | 4,000 | 49 s | 389 MiB | 1.4 s |

Only one seal's list of versions was cached, so most lookups decoded up to 1,000 entries on the event loop. A lookup now decodes ten, and lookups and reads take slots like receipts. These two changes were not measured apart.

Slots do not bound memory, because a response holds its weights until the device has read them. The limit on old versions in responses does, and the last row is its cost. Counting live buffers with weak references would have needed no change to the HTTP server. It was not built: a buffer in a reference cycle stays until a full collection, and the node would refuse downloads until then.

Sealed versions have their own slots, because a silent archive can hold a read for minutes.

## A seal that costs what changed

With 40 million devices on 8 and 24 machines ([the run](where-time-goes.md)), each seal rewrote both tables: 39 s idle and about 60 s under load, while one was due every 50 s. The publisher sent 116 MB/s, each voter received 58 MB/s beside etcd's traffic, and their disks filled.

| Option | Outcome |
|---|---|
| Rewrite only the blocks that changed | 400,000 random updates touch every block. No gain |
| A snapshot only every few seals, with the records replayed at a start | Pruning, erasure and verification all start at any seal. Not built |
| Changed rows, and a full seal now and then | Fewer bytes on average, but the 60 s burst stays. Not built |
| A seal that points to its base seal | Every job that deletes would have to follow the pointer. Not built |
| **Changed rows, and the oldest blocks in turn** | No burst. A seal lists every extent that it needs, so garbage collection, pruning and erasure are unchanged |

The changed rows are those of the unsealed updates, so the state machine tracks nothing new. The blocks' ages are in the seal, so a new publisher continues the rotation. A seal rewrites two rows per changed row, and at least 1/32 of the blocks. A label block is reused if its length and checksum are equal, and is also rewritten every 32 seals.

`python -m experiments.seal_cost 40000000 400000 30` alternates one full seal with 30 of the new kind, three times. Its store is in memory, so the times are CPU seconds without disks or network, on two shared cores. Each round's last seal loaded equal to the state.

| | Written per seal, MB | Write, s | Tables read at a start, MB | Load, s |
|---|---|---|---|---|
| Full | 3,066 | 4.1, 4.0, 3.6 | 3,006 | 4.1, 4.1, 3.6 |
| Changed rows | 200, at most 221 | 0.39, 0.42, 0.45 | 3,683 | 5.0, 4.9, 5.2 |
| Full, with a million updates and 18 seals per round | 3,105 | 3.5, 4.2, 3.9 | 3,006 | 3.3, 3.7, 4.3 |
| Changed rows, the same | 300 to 324, at most 334 | 0.84, 0.83, 0.81 | 4,215 | 6.1, 5.7, 5.2 |

Of the 200 MB, 27 are changed rows, 25 receipts, 34 the snapshot with the first block, 99 rewritten blocks and 15 labels. The capture stops the event loop for 0.05 s on average in both, and with a million updates for 0.13 s instead of 0.09. The change was not run on real machines.

What it costs, and what is left:

- A start reads 23 to 40% more. The changes are at most about half of the device table.
- One extent with no intact copy now makes up to 32 consecutive snapshots unreadable. If the read-back before a trim finds one, the next seal is a full one, from memory. An export that has lost one needs an earlier snapshot, which a short retention may not have kept.
- That read-back still covers the whole snapshot on each voter's own disk, as does the repair walk. The archive gets each extent once, but is read for each seal as before. Skipping reused extents would leave a lost one unnoticed.
- With erasure, one seal per erasure interval (an hour) is full, or superseded rows would outlive their deadline. So is each publisher process's first. Seals from before erasure was turned on can hold rows that are up to 32 seals older.
- Relabelling devices at random changes every label block, 480 MB.

The fault scenarios have too few devices for blocks, so three ran with blocks of 128 rows and a rewrite factor of 0.5: seed 1, once each, on two shared cores at a load average of about 70.

| Scenario | Result |
|---|---|
| `pruning`, 60 s | One fault and no violation, with up to 7 sets of changes |
| `every_failpoint.writes` | No result: stopped after 330 s. No node had logged an error, with up to 14 sets |
| `erasure` | **Failed.** 12 violations of guarantee 32, with payloads found about 86 s after their acknowledgement against 85 s allowed. The nodes also reported 16 copies of `model` extents as corrupt |

The cause of the late erasure is not established, and there was no run without this change. The erase record that covers the three payloads shown came about 2 s after the search and 45 s late, after seven faults in the run, two of which killed all nodes. Each erase record waits for a read-back of its seal's extents, which the small blocks multiply. The corruption reports came about when the last versions expired, and have [their own causes](bugs/erasure-clears-replay-start.md).

## A seal after a takeover

A former publisher went on writing its seal for 62 s, beside its successor. It now stops within 0.1 s, apart from the chunks in flight. Dropping the draft would have let no seal finish while takeovers are more frequent than a seal takes, and left one set of files per attempt. So it is kept until another seal is applied, and resumes if publication returns first. The files of an abandoned draft stay until their writer seals or restarts, as before.

## Why seals stay on the voters

A cold start waits only for the roster, and then loads the snapshot, so the voters alone must hold it. Any of them may also become the publisher, and the three are spread over the failure domains. Other holders would add three machines to what a cold start needs. At 200 MB every 50 s, a voter receives 4 MB/s instead of 58, so the placement was left as it is.
