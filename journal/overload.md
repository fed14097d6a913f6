# Publication on overloaded nodes

## Problem

After a failover at 5,500 uploads/s on 24 machines, two steps took 11 and 9 s, and updates waited 20 s against a deadline of 17 s. That run's `vmstat` showed both surviving voters on slow machines, with twice the others' CPU use and up to 24% steal time. The other nodes had read their shares within one 5 s sample.

Eight nodes on one machine reproduced it. Each surviving voter had two cores and a busy loop on each, 1,500 cycles/s were offered, and the publisher was killed. One iteration of the new publisher's event loop then took 200 ms, and every phase of a step needs many. Meanwhile all nodes kept acknowledging, so each late step made the next one larger.

*Wait* is the longest time from one version's selection to the publication of the next. The second workload is the `overload` fault scenario: three nodes on one core, offered over ten times what they can carry. Other jobs shared the machine in all runs.

## Options

| Option | Eight nodes: wait, s | `overload`: wait, s (deadline 16) |
|---|---|---|
| Before (`94cfc0f`) | 51.8, 31.2, 27.6, 44.1 | 21 |
| A: space commits while a version is 2 s overdue | 10.2 | |
| B: halve the requests per iteration after a long iteration | 21.3 | |
| A, from 3 s, and B (`d9b08a4`) | 8.4 | 28; as few as 3 updates per step |
| A, and one request per iteration while overdue | | 40.4; 22.8 with earlier refusals |
| A, and C: 80 requests/s per endpoint while overdue (`5acd7b2`) | 6.3, 6.3, 8.4 | 7.5, 10.5; not restored |
| The same without A | 9.1, 7.6, 12.4 | |
| The same without C | 7.1, 7.9, 9.6 | |
| C only for 1 s after a late timer, and not in a step's first 3 s (`e1c9ff7`) | | 15.3, 39.5; not restored |
| C for 5 s after a timer that is 100 ms late | | 15.1; the other run collapsed, with no version for 129 s, and applied 26 updates after their final receipt query |
| **A, and a rate that halves on lag and grows by 3% per poll**, while overdue or after lasting saturation | Not run | 11.0, 13.1, 11.0, 10.6, 8.1; restored. The fourth run left 113 uploads without a final response |

*Not restored*: the killed node had not rejoined, repaired its copies and answered within 90 s.

- **B** gave the CPU to refusals. Accepting and refusing had no quota, so they made the iterations long, and only useful work was cut.
- **One request per iteration** kept iterations short, but the loop never idle. I believe that the step's threads then hardly got the GIL; I did not profile it. A timer between starts fixed it.
- **Unconditional C** held an idle node with a 7 s policy step at 80 uploads/s permanently, because each version was already overdue when the previous one appeared. It also throttled downloads without a quorum. An independent review found both.
- **A fixed time after a late timer** ends in a flood: over a thousand held requests start at once, and the loop needs seconds to recover. The rate has to return gradually.
- **Limiting only while overdue** leaves repair at about one extent per second, and etcd's rejoin at 20 to 50 s.
- **Renewing the limit on any lag** let 60 ms of lag every 2 s keep an idle node at 40 requests/s forever, as a review showed with a simulated clock. Renewal now ends 120 s after the last overload or overdue version.

## Costs

- Under overload, the adaptive rate gives up throughput for an idle loop, and is not tuned. Its runs acknowledged 7,600 to 8,700 updates, against 20,000 to 31,000 for the fixed limit in runs that lasted longer.
- Without overload I found no cost in single series on a shared machine: 1,376 cycles/s embedded against 1,370 before, a burst p99 of 9.5, 9.8 and 10.0 s, and all 11,997 uploads beside a 7 s policy step. These and the first three runs of the table's last row are from the prototype of `091c643`, with the same constants.
- With 5 million parameters on two cores, `5acd7b2` fell from 36 to 14 cycles/s (medians of three alternating runs), and its backlog from 342 to 150 updates. Commits now get 3 s at the full rate after each version; that benchmark was not repeated.
- In one side-by-side pair of `failover` runs, acknowledgements stalled for at most 2.4 s with these changes, and 0.9 s without. A regression is likely; I have not found which change causes it.
- At the minimum rate, 1,200 held requests wait 30 s, and one whose client has left still takes its turn.
- A policy that holds the GIL for seconds counts as saturation.

## Changed with it, and not measured separately

- A standby no longer waits an extra step before it replaces a publisher whose port refuses connections.
- A deposed publisher no longer runs further steps. That had [no measured gain](publisher-takeover.md#where-it-still-fails).
- A share is hedged at a quarter of the rate of the step's fastest call. At the fixed 20 MB/s, a hung holder of 1 GB cost 50 s.
