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

- A niceness above 3 for workers. It would raise the ledger process's share by about a third, but health checks pass through the workers, and other programs would starve them sooner.
- Serving repairs from the workers, and a limit that resumes at once after it has lapsed.

**Tests.** `tests/extents/test_busy_nodes.py`, and `test_worker_limits_requests_for_the_lag_of_its_own_loop` in `tests/server/test_backpressure.py`.

## Downloads behind a rebuild

An independent tester (a model) returned three empty nodes to three sites 80 ms apart. During their rebuild of over two minutes, 14 of 108 downloads from them timed out, against none of 116 elsewhere. From the code, repair and requests shared one queue of eight reads per source, so each now has its own. `test_read_does_not_wait_behind_a_rebuild` fails without that. The run on separate machines was not repeated.
