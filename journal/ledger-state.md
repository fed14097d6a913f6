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
