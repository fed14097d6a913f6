# `overload`: a node gave no status within 90 s

## Cause

The message misled. The 90 s cover the restoration of all three nodes, which are probed in turn. The restarted node uses most of them, and a survivor then fails for missing a single probe. It took 62 to 68 s when [the limits were designed](../overload.md), so a slightly slower core fails the scenario. It did in both first runs, on cores with much steal time.

A timeline with the nodes on two such cores, of 117 s in total:

| Phase | Seconds | Why |
|---|---|---|
| Until the node serves | 20 | Its ledger process has a fair share of about a fifth of a core |
| Until etcd has rejoined | 24 | Dozens of round trips through saturated event loops |
| Repair, and a first successful probe afterwards | 63 | The same share. 12 of 14 logged probes failed, for which `/ready` has 2 s |
| Probes of the survivors | 10 | Likewise |

Even a request for an unknown path took a median of 0.9 to 1.9 s. The workers' loops were saturated, but only the ledger process's lag could start the request limit. That rule predates the workers.

## Changes

Single runs on two cores, of which the hypervisor took a varying share. **The variation between runs exceeds every effect on the total time, so no gain in it is established.**

| Source | Steal time | Restored after, s | `/ready` over 2 s, by node |
|---|---|---|---|
| Unchanged | 38%, 30% | 117, 79 | Not measured |
| A repair's read is hedged after 3 s instead of 0.25 s. On busy nodes a hedge sends the copy twice, and closes a connection | 25% | 98 | Not measured |
| Also, `/ready` accepts any answer of the log, instead of queueing its own barrier | 26%, 35% | Over 130, 131 | 38, 64 and 56% in the first |
| Also, a worker limits requests for its own lag | 31% | 121 | 48, 36 and 33% |

The last change lowered the median of `/ready` on the two survivors from 2.6 and 3.2 s to 1.2 and 1.3 s. Its 90th percentile stayed at 5 to 7 s, probably because the limit lapses after 20 s and needs 9 s to start again.

The cost of the first is that a repair waits 3 s for a paused holder, about once in 8 s.

## Not tried

Serving repairs from the workers, and a limit that resumes at once after it has lapsed.

**Tests.** `tests/extents/test_busy_nodes.py`, and `test_worker_limits_requests_for_the_lag_of_its_own_loop` in `tests/server/test_backpressure.py`.

## Release 0.5.0

**Found by** the [fault suite](../fault-runs-0.5.0.md). It failed in both of two repeats, without steal time.

| Phase | Seconds after the start | Why |
|---|---|---|
| Imports and the snapshot | To 15 | The ledger process got 14% of the core |
| Applying the unsealed records | To 26 | The same share |
| etcd's join | To 55 to 59 | Its saturated event loop. In over a quarter of a profile's samples, a thread also parsed all TCP sockets, to find etcd's metrics port for each poll |
| Repair | Beyond 90 | 4 to 10 MB/s, in batches of 32 MiB that each took 3 to 8 s, while devices added about 20 MB/s |

**Cause.** Devices kept most of the core. A worker starts requests after a punctual timer, which is meant to show idle time. The scheduler gave each queue about two such timers per second, on a core that was never idle.

Two suspects were not the cause. The background window stayed at 4 to 11 MB for each path. A restarted voter rejoins as an empty learner even if it was not removed.

Each row is one run, with the metrics port cached, and most ran beside one or two others. The scenario requires 90 s and 50 acknowledgements per second. A rate in brackets omits the retries after the load, which add an estimated 10 to 25.

| Workers' niceness | Repair batch, MiB | Other changes | Restored after, s | Acknowledged per second |
|---|---|---|---|---|
| 3 | 32 | | Over 90 | (88) |
| 3 | 128 | Twice the concurrent reads | Over 90 | 95 |
| 3 | 96 | No start on a punctual timer, once the node serves | 76 | (68) |
| 3 | 96 | The same, with 8 requests for 16 | 68 | (61) |
| 4 | 128 | | 68, 67 | 75 |
| 4 | 128 | Twice the concurrent reads | 57, 71 | 84 |
| 5 | 32 | | 58, 53 | 62 |
| **5** | **96** | | 43, 41 | (47) |
| **5** | **96** | | 46, 46 | 74 |
| 7 | 96 | | 28, 29 | (40) |
| 7 | 96 | One core for the recorders | 26, 27 | (63) |
| 8 | 96 | The same | 21 | (59) |

**Fix.** Workers have a niceness of 5, a walk repairs 96 MiB or 8,192 extents at a time, and the metrics port is cached. The scenario then passed, with 45 and 46 s, and 69 acknowledgements per second. No gain of the cache alone is established.

**Cost.** The time mostly comes from the devices. That core acknowledges about a quarter less over the scenario, and as few as 15 per second during the restart. Other programs in the node's scheduling group also starve the workers sooner, which was not measured. On a core that is a quarter slower, the scenario would probably miss its rate instead.

**Tests.** `tests/log/etcd/test_metrics_port.py` and `test_walk_batches_are_large_but_bounded_in_count`. Only the scenario tests the niceness.

## Downloads behind a rebuild

An independent tester (a model) returned three empty nodes to three sites 80 ms apart. During their rebuild of over two minutes, 14 of 108 downloads from them timed out, against none of 116 elsewhere. From the code, repair and requests shared one queue of eight reads per source, so each now has its own. `test_read_does_not_wait_behind_a_rebuild` fails without that. The run on separate machines was not repeated.
