# The publisher's event loop on 24 machines

## Problem

With the first [window of transfers](transfer-window.md) (`eadfcb00`), 24 nodes with 40 million devices carried 12,350 cycles/s before their publisher was killed, and 7,380 after it: 2.96 times the links' limit. The window was not the cause. The rate swung between 1,000 and 14,600/s, as the [commit limit](overload.md) started in each step of over 4 s. Holders had summed their shares after 1.2 s, but the publisher had their totals only after 2.8 s. Its event loop was late in 40 to 65% of its polls.

## Experiments

A second cluster ran six loads of 20 s on two installations, with switches in a copy of `22a4bf99`, after the publisher had been killed. **Each is one run, and steal time moved between 1 and 4 cores per machine, so only large effects show.** `py-spy` sampled the voters' ledger processes.

| Switches | Cycles/s | Barrier, mean ms | Sums, median s | Step: median, longest, s | Commit limit, mean ms |
|---|---|---|---|---|---|
| None; no seal fell into this run | 12,850 | 255 | 2.6 | 3.7, 4.1 | 10 |
| A, B and C | 12,810 | 377 | 1.5 | 2.8, 3.5 | 0 |
| A, B, C and D | 11,650 | 320 | 1.5 | 2.2, 3.0 | 0 |
| A, D and E; no seal | 12,430 | 252 | 1.4 | 2.3, 4.4 | 13 |
| The same with 26,000 cycles in progress, instead of 16,000 | 10,940 | 220 | 2.9 | 3.9, 5.6 | 54 |
| A and E, with 26,000; counted in the nodes | 13,410 | 245 | 2.3 | 3.1, 4.4 | 13 |

- **A: a switch interval of 0.3 ms for the GIL.** Kept. The loop releases the GIL for every TLS record, and a step returns 1,200 to 2,000 of them. It was never run alone on these machines; B and C do not touch the sums. On one machine, 2.4 MB beside a busy thread took 118, 42 and 35 ms before, and 19, 12 and 29 ms with it. An [earlier trial](peak-latency.md) at 400 cycles/s had cost 5 to 7% of latency, about two standard errors.
- **B: nodes wait 0.6 s for records from a voter's memory,** which holds 16 MB. Worse: the wait for records doubled, to 185 ms. The voter's loop is slower than etcd at this load, so the existing fallback is right.
- **C: four operations on the log at once.** No gain showed beside B.
- **D: voters answer every check-in with `wait`. E: voters hold no other node's payloads.** No gain. The voters' traffic fell from 160 MB/s to 15, and the barrier stayed at 250 ms. I had expected this to be the fix. The voters' ledger processes are busy with the ledger itself, not with their own devices.
- **More cycles in progress** only lengthen the queues.

## What the publisher's loop did

Its main thread was in a call for 83% of the samples: 19 to 32% applying records, as on every node, and then these.

| Work | Share | Change | Its own gain |
|---|---|---|---|
| Counting copies while a node is down: every 4 s it decoded all unsealed records again | 5 to 16% | Keep the spans between counts | Each record is decoded once |
| A seal's spans, and that count: one sort of 50,000 extents | 6% | Merge each batch of records first | The longest block fell from 334, 303 and 290 ms to 9, 7 and 10, and the total from 350 to 80 ms, with the same bytes |
| Garbage collection listed every pending segment twice a second | 4 to 7% | 0.1 ms between passes per live extent, as per file | Not measured alone |
| The benchmark's two status requests per second | 5 to 8% | None | |

[Where the time goes](where-time-goes.md) has the result of all of them.

## Not done

- **A later commit limit.** An update waits for two steps, and the deadline is 17 s here. Without the limit, steps took 8.5 s on an earlier cluster, so it still protects the deadline.
- **Smaller totals,** and planning a step's calls in less than its 0.4 to 0.6 s. The slowest steps had a holder that had lost half of its cores, or whose 2.4 MB took 2 s on its full link.
