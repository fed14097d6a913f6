# Ledger state, receipts and seals

## Problem

A retry must get its original outcome however late it comes, for 10 million devices and 475 million updates a day, in memory that does not grow with history.

## Identity

Remembering every identity takes 119 million entries per six hours at the largest fleet, and evicting them allows a double application: apply, evict, raise the staleness bound, retry. Admission therefore needs one number per device, its last accepted base version, plus a `minimum_base_version` that only rises. The same rule makes a repeated segment record harmless, since each of its updates is then superseded by itself. The planned separate deduplication of segments turned out to be unnecessary.

## Device table

| Option | Numbers | Result |
|---|---|---|
| A dictionary | 2.7 GB and 12.7 s to pickle for 10 million entries (prototype) | Rejected |
| Rows in NumPy, with each device's latest receipt in its row | About 110 bytes per device | Rejected: it doubles the snapshot, and only saves a disk read on a retry |
| Rows in NumPy, a sorted key array, and a dictionary for the newest 200,000 keys | 60 bytes per device; 7 µs to apply one header | Chosen |

The key is 128 bits of BLAKE2b. Identifiers stay only in the records.

## Receipts

A SQLite index wrote 8 KB per row in the prototype. Unsealed updates now live in one table that is both the buffer and the receipt index: each row links to the same device's previous row. Publication is a vectorized write into that table.

Sealed receipts were planned as sorted files searched in place. A search in place cannot verify what it reads, and needs its own remote call. They are instead hashed into buckets of about 1,000 rows, each a sub-extent with its own checksum, so the ordinary extent read (local, peer or archive, always verified) serves them.

The plan also kept weights only in the checkpoint, since 24 bytes per update overflowed etcd's 1.5 MiB request. Then every receipt would need a checkpoint read, and pruning would break receipts. The record holds 9 bytes per update (offset, outcome, float32 weight), and a version takes at most 140,000 updates: 25 s of the largest fleet.

## No genesis record

A new installation and an import are the same operation: write a seal, and start the log from it. A node never creates a ledger on its own, so a lost log is an error and not a silent return to version 0.

## Sealing and trimming

The first version wrote a seal only when all three voters could take it. With pruning on, one dead voter would then stop pruning and fill the other disks. A seal now needs two copies; only the *trim* waits for three verified ones, or two once four seals are waiting.

## Publisher choice

An etcd lease would add a second mechanism to the log interface, with nothing like it in SQLite. A claim record plus heartbeats does the same job, and can also hand over when the publisher is alive but cannot write its checkpoint.

## Time

Wall-clock times in records would let a jump of an hour trigger or stall publication, and give the policy negative delays. Nodes use the monotonic clock from their start, and never fall behind an applied record.

## Found by the property test

The stateful test first failed as flaky. `get_range` sliced the table's backing array and not its filled part, so a range past the end showed rows left in reused memory by an earlier example. No caller in the product passed such a range, but it now stops at the last row.

## Memory over many versions

The first long run broke the flat-memory promise: 110 MB per node at the start, and 270 to 300 MB at version 43,000. Memory rose at each seal and never fell. A seal of 8 MiB of tiny records held about 10,000 versions, every node decoded it in several background jobs, and glibc kept each new peak. Two changes went in together, so we do not know the share of each: a seal at 1,000 versions, and `malloc_trim` every five seconds. The same run then held 109 to 119 MB at version 43,000.

The list of seal descriptors still grew after that, until it was [moved into pages](seal-pages.md).

## Options in the log

The ledger first logged a built-in policy by name alone. A history written 10 minutes before a default changed then failed to verify at version 1. Every option is now written into the settings record. A change to the formulas still breaks replay, so a stored history of each release is a test fixture, and such a change needs a new policy name.

## Sizes in release 0.4.0

A *seal* moves the records and the receipts into files, with a snapshot of the state, and the log is then trimmed. A node starts from the last snapshot. A seal is due at 20,000 records, at 1,000 versions, at a million updates, or when the records reach a size that grows with the snapshot:

| Devices | Size of the records, with the default settings |
|---|---|
| Up to 10,000 | 1 MiB |
| 10,000 to 84,000 | 100 bytes per device |
| 84,000 to 840,000 | `seal_bytes`, 8 MiB |
| More | 10 bytes per device, even above `seal_bytes` |

A version is sealed within a day. Pruning, erasure and a filling disk bring seals earlier, and a `max_staleness` above 8,000 delays them.

| Part | Size |
|---|---|
| A device | 64 bytes in every node's memory, and 56 in each snapshot |
| An update | About 250 bytes of memory until the first seal after its version. One that stays pending keeps no other in memory |
| etcd's database | About 1.6 times the largest set of records between two trims; it does not shrink. While a voter is down, a trim waits for four seals |

Performance has the memory and restart time with 40 million devices.

| State on each node | Bound |
|---|---|
| Devices | 64 bytes each, in NumPy arrays, and 12 for a device's labels |
| Unsealed updates and records | A size that follows the number of devices, 20,000 records, a million updates and 1,000 versions |
| Pending updates | `limits.max_pending_updates` |
| Version entries | `max_staleness`, plus those not yet sealed |
| Monitoring history | 256 periods, and the latest events and decisions |
| Connections | 32,768 per port, divided among the workers, or fewer if the open-file limit is lower |
| Old versions that are being downloaded | Eight times the number of recent versions: 512 at 200 KB, 16 at 20 MB. The devices of a worker share one copy of each. A download of another old version gets 503 |
| Upload bodies | `limits.upload_memory_bytes`, then `limits.upload_spool_bytes` on disk. A device has at most two partial uploads, and displaces its own first |
| Seal descriptors | The last 16 to 32, and at most 16 references per level of a tree of stored pages. A million seals need five levels |
| File references for garbage collection | 3 × 4,096 buckets, and about 2 KB per start of a node (0.5 KB once archived or pruned) |

Older receipts and versions are in sealed files, and a lookup reads one checksummed bucket of about 64 KiB from each seal that may have the receipt. A node runs eight such lookups at a time, in order for up to 0.75 s of waiting and then the newest first; one that cannot start within 10 s gets 503. Lookups of sealed versions, and reads of old versions' weights, are bounded in the same way. The recent versions (as many as fit 16 MiB, from 2 to 64) and the served weights have their own cache and do not wait for those reads.
