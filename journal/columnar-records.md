# Columnar records, and pending updates

## Problem

Every node applies every update. At 10 µs each, 20,000 updates/s take a fifth of each node's ledger process.
Worker processes also multiply the segments: one record for each of 24 nodes' seven workers would overload etcd.
A prototype had measured 0.7 µs per update with NumPy, for known devices and 200 per record.

## Design

A `batch` record holds several segments, with the headers as one packed array. A segment's identifier is the
record's sequence number plus its index above bit 48, so the tables and the peer calls kept their types.

| Question | Decision |
|---|---|
| Store each device's hashed key in the record? | No. It would save about 1 µs per update, and add 16 bytes of derived data to every copy forever |
| One segment of a batch is in a closed file | The whole record is invalid. Otherwise a valid record would name a deleted extent, which repair reports as lost |
| A device appears twice in a batch | That batch takes the loop, since order then matters |

## Measurements

CPU µs per update to decode and apply, with a million known devices (`experiments/ledger_apply.py`). Medians of
three alternating runs on an AMD EPYC VM; the range of a cell was up to 2×.

| Headers per record | 0.1.0 | Loop | Columns |
|---|---|---|---|
| 1 | 18.1 (13.3 to 23.3) | 15.0 (13.5 to 15.0) | 176 |
| 8 | 12.8 | 12.1 | 19.9 |
| 16 | 12.9 | 13.4 | 11.0 |
| 32 | 17.7 | 13.2 | 6.4 |
| 200 | 11.8 (9.5 to 17.9) | 11.3 | **2.3** (2.2 to 3.4) |

NumPy's fixed cost is about 140 µs, so columns start at 16 headers. The remaining cost above the prototype's
includes hashing the identifiers and counting traffic. In an earlier set, which ran beside another benchmark, one
header took 20.3 µs against 15.7; the two sets together show no more than equal speed for that case.

The traffic counters had first made the loop 1.4 to 1.8 times slower, which the simulator would have paid for.
Three changes recovered that. Single rows are read and written with `struct` (about half of the loss). The loop
builds no named tuples. And `searchsorted` replaced `bisect` on a memory view, at 1.0 µs against 2.0.

## One pending update held every later one

The update table was a dense window from the first pending update. One unreadable payload stays pending for an
hour, and so kept all later rows in memory and in each snapshot: a review measured 37,801 rows for one update
after ten minutes, and estimated 2.6 GB at 5,500 uploads/s.

A seal now takes every resolved row, and the table keeps the pending ones in front of the window, with their
numbers. A dictionary of pending rows would have lost the vector operations of each publication. The seal's record
arrives after further versions, so it drops only rows that its own version had resolved; a node that starts from
the snapshot then has the same table. Format 1 keeps the dense window, which is what 0.1.0 reads.
