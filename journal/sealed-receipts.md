# Lookups of sealed receipts

## Problem

A seal's range of base versions is its only summary, and one late update widens it. With a tenth of the updates up to 30 seals late, a late lookup read 19 buckets of 67 KB, and an absent one 34. A read costs 0.3 to 0.5 ms of the ledger process, and as much again on a peer that serves it, mostly for threads, tasks and TLS. So the number of reads sets the rate, and the limit is one read for a receipt and none for an absent one.

## Options

| Option | Outcome |
|---|---|
| A cache of buckets | 32 MB hold 450,000 receipts. It hides the cost in a small history, and gave 87 to 189 per second in a large one. Not used |
| **Skip the seals before the device's last update** | No storage, and any format. It covers what a retry asks for, and nothing else |
| **Stop at the device's next receipt** | It names the previous base version, which proves an absence. No storage, and any format. It helps where devices upload about once per seal |
| **A Bloom filter in each seal, divided by base version** | 2 bytes per receipt and 0.4% false positives. The late updates of a seal share its first filter, so a cache needs a fraction of them |
| **A filter from each bucket that was read in vain** | The same for formats 1 to 4, with no extra read and no background task. Each start loses them |
| Filters from a whole old seal at once | By estimate half the time to warm up, but one miss would move 5 to 65 MB between sites. Not built |
| Filters in a local file | Another copy that can be stale or corrupt, and that a new node lacks. Not built |
| A merged filter for each page of 16 seals | It would bound the reads at any size, but the sealer would have to read in order to write. Not built |

The filters follow the buckets in the `receipts` extent, and the `index` extent locates them. `Seal` has no new field, so repair, the archive, pruning and exports need no new rule. Format 5 also has buckets of 256 receipts instead of 1,024, since 400 of the larger ones per second are 27 MB/s.

**No wrong "absent".** Only verified bytes exclude a seal. An unreadable filter falls back to the bucket, and an unreadable bucket or index is an error. The index's own type says whether a seal has filters, so a history may mix formats, and a seal gets filters only once every member reads format 5. A search does not stop merely at a later receipt of the device: an update that stayed pending is sealed after its successors. A test fixes the hash's values.

## The nearest holder

A declared failure domain decides first. Otherwise the latency is the least of a holder's last eight small reads. Holders within 10 ms, or within 1.5 times the nearest, keep their order, so a local network keeps its even load. While none is near, each other holder gets one read in 32.

## What failed

- **Reading the bucket first, and the filter only on a seal's second visit.** It suits a history far above the caches. After a restart, however, 64 concurrent lookups each read every covering bucket: 129 and 106 late receipts per second, the slowest in 6.7 s. Now only a lookup's first three seals are read that way, and concurrent lookups share the loads of the other filters.
- **Filters of 4,096 receipts.** Eight million receipts then need 2,000 reads to warm up. Sizes that double from 8,192 need 400.
- **Treating an unmeasured holder as near.** The first sample includes a handshake, so all lookups moved to each holder in turn, and opened 64 connections to each.
- **Blaming the slowest answers on the reads.** Their time equalled the run's length. By the code, they had waited 0.75 s once, and then behind every new request.

## Measurements

The work was tuned on 8 million generated receipts in 100 seals, from a million devices. These figures are from another history: 6 million in 150 seals, from 400,000 devices with log-normal activity, a tenth up to 45 seals late. It comes from the same generator (`benchmarks/generated_receipts.py`). Every answer was checked, and none was wrong.

**Each change alone,** as reads per lookup by `SealReader` on a local disk, one run each:

| | A device's last update, late | An earlier late one | Absent |
|---|---|---|---|
| None of the three | 26.6 | 28.6 | 40.8 |
| The last update's number | 1.08 | 28.6 | 40.8 |
| The next receipt | 26.6 | 28.6 | 20.0 |
| Stored filters, the first 127 lookups | 5.3 | 6.1 | 5.2 |
| Stored filters, after 3,000 | 1.14 | 1.14 | 0.17 |

The nearest holder alone was measured only as a prototype: 411 to 546 per second, against 50 to 60. The 64 slots and the share of delayed waiters were not measured alone.

**Through HTTP.** Four nodes in three sites 80 ms apart, the delay's relay and 192 clients shared two cores of an overloaded AMD EPYC host. The node without a vote was killed and restarted before each kind, and the 5 s count from its first answer. The releases alternated.

| Answers per second | 0.4.0 | Format 5 | Slowest answer, s |
|---|---|---|---|
| On time | 340, 21, 83 | 555, 466, 506 | 1.1, 1.2, 1.3 |
| A device's last update, late | 28, 22, 8 | 590, 528, **362** | 1.0, 0.7, 2.0 |
| An earlier late one | 13, 16, 4 | 509, 515, **163** | 1.6, 1.7, **3.4** |
| Absent | 11, 10, 4 | 651, 639, 456 | 1.4, 1.1, 2.0 |
| A retry of a late upload | 10, 8, 21 in the earlier series | 501, **282, 211** | 1.4, 2.8, 2.0 |

0.4.0's slowest late and absent answers took 11 to 13 s, and up to 153 requests of a run failed. No request failed with format 5.

**The goal of 400 per second and 3 s is not met in every run.** Other work shared those cores during the third. An earlier series of three, while the host's load average was about 55 on 32 cores, gave 103 to 572 per second and up to 4.9 s; 0.4.0 then gave 98 to 188 on time, and 3 to 21 otherwise. No run had an idle host.

**Seals that 0.4.0 wrote,** in that earlier series: 117, 16 and 41 late and 110, 19 and 33 absent answers per second in the first 6 s, the slowest in 6 to 13 s. Absent ones reached 722, 278 and 421 in the third 6 s.

Single runs on four cores, with six nodes:

| | 0.4.0 | Now |
|---|---|---|
| 12,000 real uploads in about 50 small seals, just after a restart: all, late, absent | 576, 133, 51; up to 7.9 s | 394, 524, 1,293; up to 2.3 s |
| The tuning history, from a site without any holder, just after a restart: on time, late, absent | Not measured | 328, 141, 309; up to 5.1 s |

The last row precedes the single probes of distant holders. Nodes without declared domains were checked only in tests.

## Cost

| | Format 4 | Format 5 |
|---|---|---|
| Receipts and index of 80,000 updates | 5.20 MB | 5.37 MB |
| CPU time to encode them, in a thread | 14 to 24 ms | 35 to 39 ms |
| The same for a million, the largest seal | 0.16 to 0.35 s | 0.62 to 0.67 s |
| Peak memory of that | 84 MiB | 85 MiB |

The caches are bounded at 32 MiB of filters, 8 MiB of indexes, 8 MiB of pages and 2 MiB of versions, and fill only through lookups. A node keeps up to 64 more connections to a holder for a minute after a burst.

## What stands in the way

- The filters of formats 1 to 4 are built again after each start, and 32 MiB hold those of about 12 million receipts.
- Stored filters and indexes fit the caches for about 60 million receipts, by arithmetic. That bounds only the part of the history that is being asked for. Queries that are spread evenly over much more again read something of each covering seal.
- Each found receipt costs one read through the ledger process.
