# Publication on overloaded nodes

## Problem

After a failover at 5,500 uploads/s on 24 machines, two steps took 11 and 9 s, and updates waited 20 s against a deadline of 17 s. That run's `vmstat` showed both surviving voters on slow machines, with twice the others' CPU use and up to 24% steal time. The other nodes had read their shares within one 5 s sample.

Eight nodes on one machine reproduced it. Each surviving voter had two cores and a busy loop on each, 1,500 cycles/s were offered, and the publisher was killed. One iteration of the new publisher's event loop then took 200 ms, and every phase of a step needs many. Meanwhile all nodes kept acknowledging, so each late step made the next one larger.

*Wait* is the longest time from one version's selection to the publication of the next. The second workload is the `overload` fault scenario: three nodes on one core, offered over ten times what they can carry. Other jobs shared the machine in all runs.

## Limiting the rate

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
| A, and a rate that halves on lag and grows by 3% per poll, while overdue or after lasting saturation (`b8fec40`) | Not run | 11.0, 13.1, 11.0, 10.6, 8.1; restored. Two runs of six left 113 uploads and 96 downloads without a final response |

*Not restored*: the killed node had not rejoined, repaired its copies and answered within 90 s.

- **B** gave the CPU to refusals. Accepting and refusing had no quota, so they made the iterations long, and only useful work was cut.
- **One request per iteration** kept iterations short, but the loop never idle. I believe that the step's threads then hardly got the GIL; I did not profile it. A timer between starts fixed it.
- **Unconditional C** held an idle node with a 7 s policy step at 80 uploads/s permanently, because each version was already overdue when the previous one appeared. It also throttled downloads without a quorum. An independent review found both.
- **A fixed time after a late timer** ends in a flood: over a thousand held requests start at once, and the loop needs seconds to recover. The rate has to return gradually.
- **Limiting only while overdue** leaves repair at about one extent per second, and etcd's rejoin at 20 to 50 s.
- **Renewing the limit on any lag** let 60 ms of lag every 2 s keep an idle node at 40 requests/s forever, as a review showed with a simulated clock. `945f35f` ended it after 120 s.

The adaptive rate was then removed, because it collapsed at an ordinary load. In `failover`, whose clients time out after 1 s, it stalled acknowledgements for 2.4, 4.8 and 16.9 s. Beside the worst run, `94cfc0f` stalled for 1.1 s and `5acd7b2` for 0.9 s. A takeover made a version overdue, and ordinary lag then halved the rate. The queue served only requests whose clients had left, and their reconnections renewed the lag. In `overload` it acknowledged 70 uploads/s, while up to 2,000 refusals per second used the core.

## Starting requests in idle time

The replacement has no rate to remember. A queue starts a batch after a timer that was not late, serves the newest request first, and holds the others instead of refusing them. `failover` then stalled for at most 0.9 s in three runs, two of them beside `overload`, and 1.7 s in one on a fully loaded machine. Pacing TLS handshakes as well made no difference.

In `overload`, publication was now prompt (gaps of 1.4 to 3.5 s), and the limit became the 90 s in which the killed node must be restored:

| Batch; longest period; hold | Repair | Acknowledged | Restored after, s |
|---|---|---|---|
| 4; 0.1 s; 20 s | Batches of 8 MiB, four reads at a time | 9,000 to 14,600 | 79, 88, 88; twice not within 90 |
| 16; 0.4 or 0.5 s; 20 s | The same | 15,600, 17,900 | Not within 90 |
| 16; 0.4 s; 20 s | Batches of 32 MiB | 19,200 | Not within 90 |
| The same | And twelve reads at a time | 20,200 | Not within 90 |
| 16; 0.8 s; 20 s | Batches of 32 MiB | 17,200 | 87 |
| The same | And twelve reads at a time | 15,000 | 64 |
| 16; 0.8 s; 8 s | The same | 7,000, 7,900 | Not within 90. Updates waited up to 26 s |
| **16; 0.8 s; 16 s** | The same | 10,000, 10,500 | 62, 68 |

The last two rows also have the commit limit below, and start the timer after the batch's first iteration. The 8 s runs were on a fully loaded machine, so they do not isolate the hold. They do show the remaining limit: open sessions divided by the hold is a rate of refusals that the node must afford.

Two independent reviews reproduced these defects in the first versions:

| Defect | Fix |
|---|---|
| A hold of 20 s met nginx's timeout. It took all nodes as failed, and answered 502 for 14 s | 16 s; no 502 |
| A limit that lasted until the backlog was gone never ended at 2,000 requests/s, which the node could carry | At most 20 s beyond its cause; recovery took 30 s |
| A shutdown dropped 715 of 2,400 held requests after 10 s | They get 503 at once |
| A timer that started before its batch counted a loop that was 98% busy as idle | It starts after the batch's first iteration |
| Beside a step of 40 s, the commit limit held uploads for 27 s | The grace period repeats every 8 s; 5.6 s |
| Abandoned requests filled 3,072 connection slots | Only bounded by the hold. The default 32,768 would need about 2,000 abandoned requests per second |

## Sizing the next step

In the eight-node workload the five fast nodes have no lag and commit quickly, yet their copies saturate the voters. So the commit limit has to bind there.

| Commit limit | Eight nodes: wait, s (deadline 17) | 5 million parameters, cycles/s (21 to 25 without backpressure) |
|---|---|---|
| Four commit durations apart, after a grace period of 3 s | 10.7, 19.5 | |
| Also half of the delay beyond 3 s apart | 15.3, 15.4, 14.2 | 17.6, 19.0 |
| The same with a grace period of 1 s | 12.5, 10.9 | 7.9, 4.2 |
| 1 to 3 s, by the last step's duration | 11.2, 15.5, 9.3 | 4.3, 5.9 |
| **1 s, and only from 256 pending updates** | As with 1 s, since thousands are pending; not run again | 22.1, 22.6 |

In 3 s of grace the whole backlog committed, so every step had about 6,000 updates again. The large model's steps stayed long with a third of the updates, so a limit cost throughput and gained little. The eight-node cluster carried 820 to 980 cycles/s with 1 s of grace, against 1,170 in the first row.

## Costs

Alternating runs on an idle machine showed none without overload: 1,406 to 1,597 cycles/s embedded against 1,279 to 1,576 for `b9bd60d`, and a burst p99 of 8.4 to 10.1 s against 8.5 to 10.7. On a busy host the burst had 11 to 29 s against 8 to 21, but Flower was also slower in each of the new commit's runs. There, 5 million parameters reached at most 27 cycles/s, against 35.

## On 24 machines

Three runs of `e803e0e` at 5,500 uploads/s had waits of 4.4, 4.1 and 4.0 s, and none reproduced the slow voters of the original miss. Saturation was 7,825 cycles/s, against 7,688 on other VMs before. Scaling from three machines fell from 85% to 75%, because the three were faster this time (1,304 against 1,126 cycles/s).

## Changed with it, and not measured separately

- A standby no longer waits an extra step before it replaces a publisher whose port refuses connections.
- A deposed publisher no longer runs further steps. That had [no measured gain](publisher-takeover.md#where-it-still-fails).
- A share is hedged at a quarter of the rate of the step's fastest call. At the fixed 20 MB/s, a hung holder of 1 GB cost 50 s.

## The rules in release 0.4.0

Device requests yield to publication and repair (`server/backpressure.py`). Every node decides from its own copy of the ledger and its own event loops. A version counts as *late* when it is 3 s overdue, plus the last step's duration up to another 3 s.

| Limit | Applies while | Effect |
|---|---|---|
| Connections | More arrive than a worker can start: 1 to 8 per iteration of its event loop | The newest start first. One that has waited 1.5 s gets `overloaded`, or with TLS is closed before its handshake. The node logs this, and counts it under `route="connection"` in `fedpace_responses_total` |
| Requests | A version is late, or the event loop of the ledger process or of this worker has lagged for most of the last 10 s. A queue with a backlog keeps it for up to 20 s longer | Each endpoint starts 16 requests when the loop is idle, and at least every 0.8 s. The newest start first, and one that has waited 16 s gets `overloaded` |
| Commits | A version is late, and at least 256 updates are pending | Batches of uploads (8 MiB) commit up to 2 s apart. They are unlimited for 1 s after each version, and every 8 s without one |

Health checks, metrics and administration skip the connection queue. With TLS only a client that offers the ALPN name `fedpace-operator` does, as the `fedpace` commands do; let a load balancer's check tolerate several failures. These endpoints have the request limit too, each in its own queue. A policy that holds the GIL counts as lag, and one whose steps always take over 5 s lowers the peak upload rate. A proxy or client needs a timeout of at least 20 s to see the refusal. `fedpace_backpressure_seconds_total` reports the time for which requests or commits were limited, and the node logs `limiting requests`. At the limit of connections, a waiting request whose client has closed its end is refused, which frees its slot.

A node that the ledger has not answered for 2.5 s counts as cut off. It then refuses uploads before their bodies, and check-ins, within 0.7 s.

## Administrators who starve publication

Every control record voids the step in progress. Six machines in three sites had just lost a voter, so a step took 2.5 s, and scripted administrators changed settings, channels or labels about as often. No version appeared for 22.6 s. The first guess was that label imports raise `control_epoch`. They do not; they void a step only while `jobs.excluded` is set, by moving one of its updates. The logs did not show which record voided which step, so a publisher now logs each discarded one.

| Option | Decision |
|---|---|
| Keep a step that the change does not affect | No. Replay computes a step from the state just before its record, so this needs a list of every input, for every policy |
| A routine change waits for a version that is 3 to 30 s overdue, for at most 8 s | Yes (`server/api/late_steps.py`). All nodes see the same delay, so their changes wait together |

A pause, a rollback, a pin, an abort and changes of members never wait. With a step of 1 s and continuous changes of a setting, a node published nothing in 15 s before, and now does after about 4 s. A step of more than 8 s can still be starved.
