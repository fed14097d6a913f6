# The scenario `sites.sequence`

## Problem

The first [history on separate machines](promise-check-0.4.0.md#before-the-freeze) failed, and the later ones [changed its order](weakened-fault-tests.md#the-fault-order-of-the-promise-check-on-separate-machines) instead of the system. They paused site a before site c's long outage, and returned the destroyed voter before the last power loss.

## Decision

The first order is a scenario on one machine: six nodes in three sites 80 ms apart, 150 sessions/s, and the same ten faults.

- Site a is paused for 15 s, 38 s after site c's return from an outage of 45 s. Nothing waits for the vote.
- The publisher's machine is destroyed, and stays away until the five survivors have started after a power loss.

The first history's fault list was not kept, so the order of the six earlier faults is new. Every fault follows the last by 38 s. It has no administrators, whose commands the scenarios `administration.*` cover. It needs root and about 15 minutes, so CI does not rotate through it.
