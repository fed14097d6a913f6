# The scenario `sites.sequence`

## Problem

The first [history on separate machines](promise-check-0.4.0.md#before-the-freeze) failed, and the later ones [changed its order](weakened-fault-tests.md#the-fault-order-of-the-promise-check-on-separate-machines) instead of the system. They paused site a before site c's long outage, and returned the destroyed voter before the last power loss.

## Decision

The first order is a scenario on one machine: six nodes in three sites 80 ms apart, 150 sessions/s, and the same ten faults.

- Site a is paused for 15 s, 38 s after site c's return from an outage of 45 s. Nothing waits for the vote.
- The publisher's machine is destroyed, and stays away until the five survivors have started after a power loss.

The first history's fault list was not kept, so the order of the six earlier faults is new. Every fault follows the last by 38 s. It has no administrators, whose commands the scenarios `administration.*` cover. It needs root and about 15 minutes, so CI does not rotate through it.

## Runs

On release 0.4.0, site c's outage and site a's pause alone stopped every node for 16 s, as on separate machines. These are all the whole runs, on 20 cores with a load average of 40 to 85. None lost an update or gave a wrong answer.

| Source | Result |
|---|---|
| With the [prompt return of a vote](bugs/returned-domain-waits-for-vote.md) | **Failed** 5, 12, 16, 26 and 33. A stall of 23 s, after [a removal raced with a rejoin](bugs/removal-races-with-rejoin.md). Resumed nodes [needed 7 to 8 s](bugs/resumed-node-catches-up-slowly.md) |
| With those two fixed | **Failed** 33: a restarted node acknowledged its first upload 4.6 s after its first check-in. Not explained; six traced restarts took at most 1.6 s |
| With later fixes elsewhere, beside another scenario | **Failed** 5, 12, 16, 26 and 33. A stall of 22 s, after [a slow join](bugs/distant-join-races-with-trims.md). It ended at the fifth fault, since a voter was still rejoining after 38 s |
| With that fixed | Passed, with 80,551 acknowledgements. Outside the power losses of all nodes, no node without a fault paused for more than 2.4 s |

So the scenario is not marked as an expected failure, but one pass shows little. A vote needs about 25 of the 38 s between two faults.
