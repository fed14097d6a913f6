# A slow node can double the others' 99th percentile

**Found by** the [fault suite](../fault-runs-0.5.0.md), as check 36 in `slow_nodes`. **It is open,** and nothing was changed for it.

The other nodes' p99 in ms, before and during each fault, without steal time:

| Run | Slow fsyncs | A tenth of the CPU time | Result |
|---|---|---|---|
| Five cores, beside runs of `overload` on the same disk | 31 to 37; 24 to **104** | 24 to 35; 27 to **60** | Failed |
| Four cores, with a stall detector, for two faults | 103 to 75 | 48 to 51 | Passed |
| Six cores, as the scenario asks | 23 to 32; 22 to 34 | 21 to 30; 21 to 41 | Passed, by 3% in the last fault |
| Six cores, in the release check, twice | | 19 to **40** in the first run | Failed, then passed |

**Causes.**

- The 104 ms came from one stall of 0.6 s. The healthy leader logged a slow disk then, just as the neighbouring run began its writes. Beside a slow node, each write needs both others, so no third copy hides a stall.
- The two other nodes get up to 1.6 times their uploads. Applying a version blocks each ledger process for about 16 ms.
- Under the CPU quota, latency follows the quota's period: the mean is 8 ms, but 16 ms for about a third of each period. The slow node works in bursts, which reach the others as calls and also take their cores. Those two effects were not separated.
- In the first two runs, one resumed upload waited 1 s for the slow node. A node is skipped only for 2 s after a failed query, so that a recovered one is asked again. That exceeds the 99th percentile only where over 1% of the uploads are such resumptions.

The harness's requests for status were a wrong guess: the stall detector did not find them among the leading stalls. A [brief load](brief-load-raises-node-slow.md) played no part, since only the slowed node was reported as slow.

**Test.** `test_query_after_a_pause_does_not_wait_for_a_member_that_is_still_slow` is an expected failure for the last cause. The others depend on the machine, so only the scenario shows them, and not in every run.
