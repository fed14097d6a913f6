# Forty million devices on one node

## Problem

The target was 4 GiB and a restart in 30 s. A device has a row of 56 bytes, traffic counters included, so the rows alone
take 2.1 GiB. Release 0.1.0 held them twice at a seal, at a start and whenever the array grew, and its index took 12 bytes
per device and was copied at every merge.

## Changes

| Copy | Now |
|---|---|
| Growth | The rows are in an anonymous mapping, which `mremap` enlarges. If a view of it exists, it is copied as before |
| Seal | The table is written in blocks of 28 MiB while uploads continue. A row's old value is saved when it first changes |
| Start | Blocks are read one at a time into the final array |
| Index | One sorted `int64` per device: 32 bits of the key above the row's index. It is sorted and merged in place |

Options that were rejected without measuring: a hash table, whose growth would stop the event loop for seconds; pages of
rows, which complicate every vector operation; and `fork` for the snapshot, in a process with threads.

## Measurements

`python -m benchmarks devices --known 40000000 --devices 1200000`: an embedded node with 64 parameters starts from a generated
snapshot, takes uploads from 600,000 known and 600,000 new devices, seals, and is killed and restarted. Memory is the peak
sum of its processes' resident sets. The runs alternated on six cores of a virtual machine whose load average was 60 to 95, so the
times are upper bounds. Only these three of the six planned runs were completed, at 7 to 12 minutes each.

| Release | Peak MiB | Restart | Slowest acknowledgement |
|---|---|---|---|
| This one | 3,211 | 9.6 s | 1.1 s |
| 0.1.0 | 4,636 | 13.0 s | 25.9 s, and 650 retries after refusals |
| This one | 3,159 | 15.6 s | 2.0 s |

A restart with 1.2 million unsealed updates, before the limit below, took 15.1 s.

The first version peaked at 3,925 MiB in a run of 1.7 million uploads, because its seal copied about 1.5 million whole update
rows, and their receipts three times. A seal now copies only the receipts, twice, and is due at a million updates.
