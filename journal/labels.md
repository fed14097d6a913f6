# Labels for forty million devices

## Problem

Channels, exclusions and per-group metrics need attributes that the operator sets. A device could declare one cohort, and `enroll` ignored a region column. A node with 40 million devices already peaked at 3,211 of its 4,096 MiB.

## Where to store them

Only the last option was built; the sizes of the others are calculated.

| Option | For 40 million | Verdict |
|---|---|---|
| In the token | 0 | A change would need a new token on the meter, and a gateway's token names no device |
| A column of the device table | 76 MiB | A device is labelled before its first update. Rows for such devices would change `len(devices)`, which the gate and the sealer read as "has uploaded" |
| A second table like the device table | 990 MiB | Over the budget |
| **256 immutable, sorted shards of a 64-bit key, a set index and a release tag** | 458 MiB | Chosen. A seal writes the shards without a copy, and a lookup is one `bisect` |

The shard is chosen by other bits than the stored key, so a row has 72 bits of the hash. A record copies each shard that it touches, so the client sorts a file by shard and cuts records at two million copied rows.

Records hold hashes, not identifiers. They stay in the ledger, like every record: the state machine has no I/O, so it cannot read labels from an erasable file.

`enroll` stores only the columns that `--labels` names. Storing every column would have needed a running node for a command that never did, and would have put street addresses in the ledger for good.

## Measurements

An embedded node, on three shared cores of a virtual machine whose load average was 35 to 55, so times are upper bounds. One run each.

| Run | Peak MiB | Restart |
|---|---|---|
| 40 million devices, all labelled through the API. Stopped after the first seal | 4,573 in the ledger process alone | |
| `python -m benchmarks devices --known 40000000 --devices 100000 --relabel 13000000 --processes 1`, after the fix | 3,714 in all processes | 39 s |

The first run was the wrong guess: the table was as small as calculated, but a large fleet seals at 10 bytes of records per device, and 440 MB of label records were in memory, with their copies, at the seal. Uploads had never reached that threshold, because a million of them cause a seal first. It is now at most 128 MiB. Relabelling 13 million devices took 199 s. The run with 1.2 million uploads was not repeated with labels.

CPU time in one process, in ms unless stated. The two larger fleets have 4,000 combinations, nearly the limit.

| Devices | Slowest record | One device's change | Promotion | Abort | Exclusion | Status | Lookup, µs |
|---|---|---|---|---|---|---|---|
| 400 | 12 | 0.5 | 0.4 | 0.1 | 1.9 | 0.4 | 0.7 |
| 120,000 | 46 | 3.7 | 2.7 | 0.2 | 4.8 | 4.1 | 2.0 |
| 4 million | 182 | 3.8 | 3.0 | 0.2 | 4.8 | 3.1 | 4.6 |

Status first took 55 to 95 ms, because it matched each selector against each combination in Python.

Commands took 2 to 7 s with 400 devices and with 120,000, most of it to start Python. `enroll --labels` and `label import` took 8 to 9 s for 120,000. With those, a promotion, an abort or one change through `AdminClient` took 33 to 115 ms, and `/metrics` 19 ms.

Of 51 spreadsheet variants of a file, one was misread: full-width letters gave another label. Labels are now in NFKC. A trailing period stays part of the value, as it does in an identifier.
