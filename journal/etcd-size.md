# The size of etcd's database

## Problem

`long_history` failed guarantee 17 on cores whose load varied: etcd's file grew from 3.4 to 7.5 MB,
against a limit of 50%. bbolt reuses freed pages but never shrinks its file, so the file keeps the
size of the longest interval between two seals. A seal was due at 1,000 versions, 20,000 records or
8 MiB. Uploads keep their rate when versions slow down, so 1,000 versions then hold more records.

To reproduce it, `long_history` ran for 300 s on eight cores and tmpfs, with 40 busy loops on the same
cores from second 120. It failed at the first attempt:

| Interval of 1,000 versions | Records | Their bytes | etcd's file | Ratio |
|---|---|---|---|---|
| Idle cores, six intervals | 2,331-2,566 | 1.02-1.07 MB | 1.7 MB | 1.6 |
| Partly contended | 5,356 | 1.77 MB | 2.8 MB | 1.6 |
| Contended | 10,228 | 3.00 MB | 4.8 MB | 1.6 |

The first guess was that the trigger would need an overhead per record. It does not: the file follows
the records' bytes, for publications of 740 bytes and for segments of 210.

## Options

| Option | Outcome |
|---|---|
| Defragment after a trim | Not built. It blocks the member. A crash during it made members apply entries twice (etcd pull request 14730, fixed in 3.5.6), and a full disk during it crashed etcd on 3.4 and 3.5 (issue 18810). The file would also grow back in the next slow interval |
| Preallocate the file | Not built. It hides the growth, and leaves the unsealed records in memory as uneven as before |
| A limit of 2,000 records | Not built. A record has one header or hundreds, so the bytes would still follow the load |
| 1 MiB for every fleet | Not built. At 120,000 devices it writes four times as many snapshots, each nine times the size of its records |
| **A byte limit that scales with the snapshot** | 1 MiB up to 10,000 devices, then 100 bytes per device up to `seal_bytes` |

1 MiB is the size of the smallest possible 1,000 versions, so both triggers give the same interval.

## Results

One run each, with the same contention:

| | Versions | Acknowledged | etcd's file by fifth of the versions, MB | At the end | Violations |
|---|---|---|---|---|---|
| Before | 8,530 | 25,214 | 1.3, 1.7, 1.7, 1.7, 2.8 | 4.8 | 3 |
| After | 8,292 | 25,001 | 1.4, 1.7, 1.7, 1.7, 1.8 | 1.8 | 0 |

Three complete runs on tmpfs, at `c41d8e8`, `3189461` and `9330108`, passed with over 100,000 versions
each. The file had 1.7 to 1.8 MB in every fifth, and resident memory grew by at most 3.0%.

## Cost

Calculated for 45 uploads per device and day, one header per record up to 120,000 devices, and a
snapshot with 5,000 version entries (3.1 MB):

| Devices | Seals per day, before | After | Snapshots per day and copy, before | After | Payloads of 200 KB per day |
|---|---|---|---|---|---|
| 10,000, a version every 10 s | 23 | 100 | 0.08 GB | 0.36 GB | 90 GB |
| 10,000, a version every second | 86 | 155 | 0.31 GB | 0.56 GB | 90 GB |
| 120,000 | 270 | 270 | 2.4 GB | 2.4 GB | 1,080 GB |
| 10 million | 1,300 | 1,300 | 630 GB | 630 GB | 90,000 GB |

From about 45,000 devices, 20,000 single uploads come first, and from 84,000 the byte limit itself is
the old one.

Measured on one node and tmpfs: a seal of 4,500 records took 41 ms and one of 20,000 took 185 ms, so the
cost per record is the same. A lookup of a sealed receipt takes 0.3 ms per seal whose base versions
include the update's, at either size. At 10,000 devices, jobs of up to an hour span about five seals
instead of two.

What remains: in a larger fleet, the file can still rise once from 1,000 small versions to the limit of
20,000 records or 8 MiB. That is a bound which does not depend on the history, and equal intervals there
would cost the snapshots in the fourth option.

## A false report of corruption

Under CPU saturation, the sealer read a version's policy state after a newer version had deleted it,
and logged that every copy was corrupt. It now runs a barrier, and starts again if the version has
changed. Reading before the capture was rejected: at 60 versions per second, the version always
changes during the read, whereas a superseded state stays on disk for at least 0.5 s.
