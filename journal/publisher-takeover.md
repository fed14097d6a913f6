# Publication on nodes that are short of CPU

## Problem

`slow_disks` missed the deadline of guarantee 5 on cores that other jobs had saturated: 340 updates waited about 19 s against 16 s. An update can arrive just after a selection, so it waits for two steps. The deadline therefore holds only while a step, with every timeout and takeover in it, stays under about 8 s.

## Method

The scenario ran for 110 s on four cores, beside a number of busy loops per core. Old and new code ran at the same time on different cores, which were swapped between seeds. *Wait* is the longest time from one version's selection to the publication of the next, from the nodes' logs. A temporary patch logged the phases of each step.

The level is not portable. The same cores were about three times slower while the machine's other cores were busy.

## Causes

| Seen in the logs | Cause |
|---|---|
| A step of 3 s became 9 s | A slow holder cost a fixed timeout of 5 s, and only then did others start on its share. Each new publisher paid it again |
| A new publisher did nothing for 8 to 15 s, and then logged "version was superseded" | The previous publisher had won that version. The new one waited for the deleted policy state on its own slow disk, and its failure caused the next takeover |
| 13 takeovers in 50 s, while one node published every version | A standby's own event loop lagged, so its heartbeats timed out. It then took the role from a node that was faster |

No single phase was at fault otherwise. Sums took 40 to 50% of a step, the checkpoint 30% and the append 10%.

## Options

| Option | Result |
|---|---|
| Share slow holders in the heartbeats | Not built. It saves only the second discovery, and a hedge makes each one cheap |
| A shorter timeout for sums | Not built. Where every node is slow, it discards work that is almost done |
| **Hedge** a share after 1 s, plus twice the median of recent calls, plus its bytes at 20 MB/s; and **cancel** a step whose parent is superseded | Kept (`1835918`). The two were measured only together |
| **Wait one step longer** before a takeover, at most 3 s | Kept (`7c35ffb`) |
| **The previous publisher continues** until another node has published | Added by argument (`7c35ffb`): a slower claimant can then no longer stop a faster node. Removed (`d9b08a4`), as it had no measured gain |
| Throttle device requests while a version is overdue | Added [later](overload.md) |

Ten busy loops per core, seeds 11 to 13:

| | Wait, s | Violations | Takeovers |
|---|---|---|---|
| Before | 18.4, 12.9, 19.9 | 286, 0, 806 | 5, 3, 4 |
| Hedge and cancel | 7.0, 11.9, 10.6 | 0, 0, 0 | 4, 5, 7 |

Twelve per core, seeds 31 to 33:

| | Wait, s | Violations | Takeovers |
|---|---|---|---|
| Hedge and cancel | 8.8, 14.6, 10.0 | 0, 0, 0 | 1, 5, 4 |
| And the longer wait | 6.9, 11.1, 12.4 | 0, 0, 0 | 2, 1, 0 |

## Where it still fails

With 16 loops per core, steps took 10 s and the deadline was missed before and after the hedge (waits of 29 and 22 s). With 12 per core on a fully busy machine, the cluster collapsed: a peer's write took over 5 s, no checkpoint reached its quorum, and waits were 25 to 52 s. There the two runs in which the previous publisher continued were worse than the three in which it did not (51 and 52 s against 25 to 35 s), and a third never got to its load. Alternating runs with ten loops per core, again on a busy machine, showed no difference: waits of 17.5, 21.6 and 10.0 s with the previous publisher continuing, and 17.9, 10.0 and 16.0 s without. Two of three failed either way, so that rule has no measured gain. No run lost or changed an update.

Large steps miss it too, without starvation. In one of three runs at 5,500 uploads/s on 24 machines, the takeover after a kill took 4 s, of which the longer wait was about 3. The next steps, of 34,000 and 60,000 updates, took 11 and 9 s, so updates waited up to 20 s against 17. In the other two runs they waited at most 8 s. A later step of 37,000 took 2.4 s once the load had ended; [overload](overload.md) has the cause and the fix.

With [backpressure](overload.md), all four scenarios pass at 4 and at 8 busy loops per core, with waits of at most 8.7 s. One `slow_disks` run at 16, beside other jobs, still waited 21 s.

[fault-results.md](fault-results.md) has the levels at which the released code passes.

## What I got wrong

- **"The 8 s takeover causes the churn."** Most takeovers followed one missed heartbeat.
- **"The child process for sums halved the versions of the three-node demo."** On a quiet machine, two cores published 161 to 168 versions before it existed, 155 to 166 with it and 131 to 188 without it. The same commit published 44 to 85 while the other cores were busy. The child stayed, for its [own gain](ingest-performance.md#sums-in-a-child-process).

## The rules in release 0.4.0

One of the three voters publishes, seals and evaluates. A standby claims the role when the publisher has failed its heartbeats for 0.3 to 0.6 s plus the last step's duration (at most 3 s, and nothing if its process has stopped), or when a version is 8 s overdue (up to 30 s for a large step). The claim only avoids duplicate work; the state machine accepts at most one child of each version.

The node that loses a step cancels it.

Records carry *ledger time*, which counts only measured time: the kernel's monotonic clock, with suspensions and with downtime within one boot. It is never behind an applied record or a running voter, and no wall clock moves it. *Wall time*, in a cluster the voters' median, may also decrease. A `clock` record holds both. The publisher logs one every minute and after a step of its clock, and any node does at a start after downtime.

| Use | Time |
|---|---|
| Pacing, timeouts, the policy, stored records | Ledger time |
| Status, reports, the dashboard, the data cap's months | Wall time |
| Erasure | The age by both |

In format 3, ledger time instead jumps to the wall clock at a start after downtime, and the jump is no age.
