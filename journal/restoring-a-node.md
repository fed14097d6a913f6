# The time to restore a node

## Problem

The fault harness allows a node 90 s to confirm its copies. A restart with 343,000 records and
nothing missing took longer, and so did a replaced node at 540 small extents per second. On an idle
node the walk had cost only 23 µs per record, so decoding could not be the whole cause.

We read three more from the code, and did not measure their shares:

- Every extent cost an `open`, an `lseek` and a `close`, and a missing one a read and a write too.
  Each call releases the interpreter lock, and a busy event loop returns it late.
- `SEEK_HOLE` scans to the next hole, which in a complete file is its end, once per extent.
- A batch had at most 128 extents of one seal, and the next waited for its fsyncs.

## Options

| Option | Outcome |
|---|---|
| Remember on disk how far the last walk came | The walk exists because the disk may be old or damaged. Not built |
| Only group the system calls | Still decodes every record: 5 million a day at 63 uploads/s |
| **Also store each seal's merged byte ranges** | A complete disk costs one small read and a few calls per seal. Garbage collection reads the same list. A seal without it, or with a corrupt one, falls back to its records |

Repair writes a run of payloads or models with one call, and fills the padding with zeros. It must
not do that in a `ledger` or `snapshot` file: parts of those extents are read and repaired on their
own, and the bytes between two parts are data.

## Results

`python -m benchmarks repair`, under 300 uploads/s on six shared cores, in seconds:

| History | Build | Intact disk | Empty disk |
|---|---|---|---|
| 99,000 records, three pairs of simultaneous runs | Before | 10.7, 12.3, 7.6 | 51, 62, 53 |
| | After | 0.2, 0.1, 0.1 | 10.8, 13.9, 11.1 |
| 343,000 records, one run each, under different contention | Before | 58 | 166 |
| | Spans and runs | 0.4 | 66 |
| | Also concurrent | 0.1 | 33 |
| 400 seals of 50 records, two pairs | Spans and runs | 0.8, 1.7 | 16.3, 17.6 |
| | Also concurrent | 2.1, 1.3 | 8.6, 10.7 |

In the first row the load ended shortly before the refill did, which favours the old build.

## What failed

- **Fewer system calls were not enough.** `membership` then failed on saturated cores, where the
  median request took 2 s before any fault: a node was not restored in 90 s, and publication stopped
  for 21 s. That scenario has hundreds of tiny files, and four fetches at a time each waited for the
  event loop several times. Small runs now go twelve at a time, and small seals are read in groups.
  With less contention it then passed, with 48 faults in 450 s; the old build had also passed such a
  run, with 24. We did not repeat it on saturated cores.
- `pruning` and `lost_disks` failed in the same way while five clusters shared the six cores, and
  passed with 36 faults each when run one at a time.
- **False reports of corruption.** Checking a whole batch for holes and only then reading it left
  seconds between the two on a throttled disk, and a node reported 126 corrupt copies. An archive was
  on, so garbage collection had probably deleted the files in between; a unit test reproduces that.
  The holes are now checked again before a copy counts as corrupt.

`long_history` passed after the first change, but the shared cores reached only 30,793 versions and
176,000 records in its 55 minutes. Each restarted node was restored within 5 s of the kill.

## Not done

`fedpace verify` still reads from one node. Spreading its reads is a small change, but it helps only
if the verifying machine's own link is faster than one node's, and one machine cannot show that.
