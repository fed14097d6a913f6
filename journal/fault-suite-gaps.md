# Gaps of the fault suite

## Problem

The suite passed while independent testers (models) found dozens of bugs in release 0.4.0. Its devices sent noise without a loss, one administrator at a time changed the served versions, and no scenario was large enough for incremental seals or the tree of sums. Its checks took the first three nodes for the voters.

## Decisions

| Gap | Options | Choice |
|---|---|---|
| No history has a real loss | The simulator's tasks, whose true loss needs the product's code; payloads that are the signs of a gradient, which fit the recorder's seeds but are biased | `training.*`: least squares with a closed-form loss, and the payload in the history. The served loss must cover nine tenths of the way to the optimum, and never rise by 5%. Constants, among them -0.0, must keep their bits |
| A gate that serves everything would pass that | | Once a good model is served, a fifth of the devices trains towards a wrong optimum. That raised the training weights' loss from 0.072 to 0.39, while the served loss stayed at 0.102 |
| The voters change | The harness's own list, which `sites.sequence` and runs on other machines lack | The ledger's records. Two nodes of one domain among three never excuse an outage, or a vote that has not moved back would excuse its own stall |
| Check 33 had no time limit without declared domains, and read only one kind of fault | | Only two declared domains lift the limit, and any kind that contains `lose_domain` or `lose_voter` counts |
| Checks 33 and 37 could not run beside an operator | | They omit the operator's pauses. `voters.with_operator` has both |
| Check 28 excused a report that a pause had ignored | | The exception is gone. In `training.validators`, a validation takes up to 1 s, and a prompt report must be recorded |
| One administrator at a time | | `administration.concurrent` has three. A confirmed promotion needs a record |
| Incremental seals need 524,289 devices, and the tree 25 holders after the selection, so about 96 nodes | Real sizes do not fit beside other scenarios | The nodes replace those constants: blocks of 128 rows, and four holders among seven nodes. A run fails unless a seal reused changed rows, or a holder added a group's totals |

The faulty firmware first began after 40 s. On slow cores, a rollback then left too little time to reach the target, so it now begins with that target.

None of the new scenarios is in CI's rotation, since a few runs do not show that they pass for every seed.

## Bugs of release 0.4.0 that a history can show

The first two rows were run against that release's source, once each.

| Bug | Check |
|---|---|
| [An abort counts as staleness](bugs/abort-counts-as-staleness.md) | 11, with 1,189 violations in `administration.concurrent` |
| [A pause discards reports](bugs/pause-discards-reports.md) | `training.validators`, with 25 violations. The check first excused any report near a fault, and missed all of them |
| [A command infers its outcome](bugs/command-infers-its-outcome.md) | 18, 38 and 41 in `administration.concurrent`. That run did not hit the race |
| [Expiring updates ignore the least interval](bugs/expiring-updates-ignore-minimum-interval.md) | 40; shown only on a doctored history |
| [A returned domain waits for its vote](bugs/returned-domain-waits-for-vote.md) | 33 in [`sites.sequence`](site-sequence.md) |
| A worse model is served | `training.*`, only for faulty firmware in a fifth of the fleet |

**The suite still shows none of these,** which have only their own tests:

- A trial between equal models, and 100,000 updates from a probe.
- A candidate that is NaN on only part of the fleet, a stage with a higher loss, and a region's outage.
- The sign of a constant zero. Release 0.4.0 lost it only in a model with running statistics, and passed the check of constants.
- The removal of every first node, a new domain, an interrupted `node remove`, and an upgrade under faults.
- Full links, a full spool, the limit of connections, and erasure with over 4,096 files.
- A device's failure reports, the C client, and the schema's signature.
