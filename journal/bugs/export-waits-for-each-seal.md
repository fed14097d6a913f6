# An export took up to 1.5 s per seal between sites

Found by the fault harness with three sites, whose export timed out. A researcher (a model) found the cause and prototyped the batches.

## Cause

An export sent three requests per seal in sequence: the seal's extents, its records again, and its payloads. Each waits for one or two read barriers. Other readers of the history had the same mistake.

## Fix

All of it is in the client, so it also works against servers of release 0.4.0.

| Reader | Before | Now |
|---|---|---|
| `export`, with or without payloads, and its repetition after pruning | Three requests per seal | Batches of 2,048 extents or 64 MiB, sorted by file. It lists the payloads from its own copy of the records |
| Replay, `lineage`, `audit`, salvage, the names of pending devices | One request per seal | Groups of 1, 4, 16, 64 and 256 seals, of up to 8 MiB. A search that ends in its first seal reads no more than before |
| `verify` of a running installation | 16 ranges per process, each with ten requests in sequence; five versions read ahead | One range per process and gibibyte of work, up to 16; 24 small versions read ahead |
| `versions` and `receipt` | The node read each list of versions from the seal's writer, and cached four | The nearest holder, and 2 MiB of lists |

The first version read the records from the source again, in growing groups. With 37 seals, its fixed requests alone cost over one round trip per seal. Pages are still read one at a time, which is one request per 16 seals.

## Measurements

Six nodes in three sites on a busy host, with 10,000 to 16,000 updates. Each export was compared with the acknowledged updates and replayed. These are single runs, not three alternating ones.

| Client | Servers | Seals | No delay, s | 80 ms, s | Round trips per seal |
|---|---|---|---|---|---|
| 0.4.0 | 0.4.0 | 83 | 18.4 | 110.1 | 13.8 |
| 0.4.0 | 0.4.0 | 55 | 10.6 | 86.0 | 17.1 |
| Now | The same cluster of 0.4.0 | 55 | 3.1 | 7.5 | 1.0 |
| The first version | Development build | 37 | 5.2 | 8.6 | 1.1 |
| Now | Development build | 50 | 2.5 | 12.8 | **2.6** |
| Now | With the correction below | 47 | 6.2 | 9.5 | 0.9 |

A trace of the slow case showed one batch of local extents that took 6.5 s, in two of three exports. The harness adds its delay to running nodes, and by the code their [limit on background transfers](../background-transfers.md) took that for congestion for 5 s. It now does so for 0.8 s.

Before its change, `verify` of the 37 seals took 12.9 s with one process and 36 s with four. It was not timed afterwards. `audit`, `versions` and `receipt` took 2.0 to 2.5 s there, including the command's start.

## Cost

An export now holds up to eight groups of extents also while it copies the ledger, as it did for payloads. Its memory was not measured. `verify` compares a snapshot with the replay only where a range ends, so for a short history of a running installation it compares fewer. For an export it compares as many as before.

## Tests

`tests/extents/test_export_round_trips.py`, and two tests of ranges and round trips in `tests/server/test_parallel_verification.py`.
