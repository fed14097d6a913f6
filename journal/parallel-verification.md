# Verifying in parallel

## Problem

`verify` replayed 2,090 updates/s on one core and 2,270 on eight, because each version needs the previous one. Six
independent replays on six cores had reached 5.6 times that. The target was 10,000/s on 8 cores, also over the network.

## Design

Each process replays ranges of seals, starting from a snapshot. That alone would trust the snapshots, so each range
ends by comparing its state and policy state with the next seal's. This also checks something that the sequential
replay never did: that a node which restarts gets the state that the records imply.

Splitting the sums of one version across processes would also help a history with few seals. It was not built: the
policy step would stay serial, and a history long enough to matter has many seals.

## Measurements

Updates/s with 50,000 parameters, 8 cores for `verify` and 8 for an embedded node, over loopback, start-up included.
Both releases read the same history, written by 0.1.0 with `seal_bytes=262144`. Medians (ranges) of three alternating
runs of `python -m benchmarks verify`, on AMD EPYC VMs.

| Payloads, source | 0.1.0 | Ranges of seals |
|---|---|---|
| int8, export | 4,000 (4,000 to 4,160) | 14,850 (14,080 to 15,340) |
| float32, export | 4,580 (4,560 to 4,720) | 10,700 (9,660 to 11,080) |
| int8, network | 3,700 (3,540 to 3,880) | 8,410 (7,990 to 8,510) |
| float32, network | 2,470 (2,450 to 2,480) | 3,920 (3,750 to 3,920) |

Over the network, every byte passed through the node's ledger process, at up to 780 MB/s. Workers now read local
extents themselves. The second VM was slower, and its host withheld up to 26 CPU-seconds in a run:

| Payloads, source | 0.1.0 | With reads in the workers |
|---|---|---|
| int8, export | 3,420 (2,720 to 3,670) | 11,690 (10,980 to 12,660) |
| float32, export | 4,360 (3,700 to 4,520) | 8,030 (6,940 to 10,170) |
| int8, network | 2,610 (2,470 to 3,390) | 9,640 (8,140 to 9,970) |
| float32, network | 1,720 (1,650 to 1,940) | 4,860 (3,220 to 5,930) |

Against 0.1.0 on the same VM, the workers raised the network gain from 2.3× to 3.7× for int8, and from 1.6× to 2.8×
for float32.

## What is left

The network rows miss the target. An int8 run lasts only 7 s, which includes starting nine interpreters. For float32,
10,000 updates/s are 16 Gbit/s, and the client copies each byte at least twice in Python's HTTP stack; that part was
not profiled. On a real network the link would be the limit first.
