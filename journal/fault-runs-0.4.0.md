# Fault runs before release 0.4.0

Every run during development is listed, in order. All had seed 1, and six cores of a busy virtual machine, of which the hypervisor often took a third. `overload` and `failover` ran alone, although they are specified for eight cores. The others ran two at a time. No check found a lost or changed acknowledged update.

**These runs say little about time limits.** Side by side on those cores, release 0.3.0's source and the new one both had a median latency of 1 to 3 s in `processes`, against a timeout of 3 s. Failures of check 12 alone were therefore attributed to starved cores, and only some were examined. *Light* means at most 100 sessions/s instead of the scenario's own rate: a diagnostic, which does not replace the scenario.

| Source | Scenario | Load | Steal time | Faults | Acknowledged | Result | Cause |
|---|---|---|---|---|---|---|---|
| `287d31d` | `overload` | Full |  | 1 | 9,483 | **Failed** 15, its own limit | [Restoration took over 90 s](bugs/slow-restore.md); three library calls outlasted the drain |
| `287d31d` | `failover` | Full |  | 3 | 454 | **Failed** 12, 14, its own limit | [Handshakes](bugs/handshake-overload.md) on starved cores |
| `287d31d` | `overload` | Full | | | | **Stopped** | Not restored within 90 s, then stopped to free the cores |
| `bdf7394` and changes | `failover` | Full | 37% | 4 | 1,766 | **Failed** 12, its own limit | Handshakes, with the first limit on costly handshakes |
| `bdf7394` and changes | `overload` | Full | | | | **Stopped** | Not ready after 60 s, then stopped to free the cores |
| `942a9cc` | `failover` | Full | 26% | 4 | 3,650 | **Failed** 12, its own limit | Handshakes |
| `98e1fec` | `failpoints` | Full | 34% | 3 | 10,485 | **Failed** 12 | Starved cores, presumably |
| `98e1fec` | `embedded` | Full | 34% | 10 | 8,915 | **Failed** 12 | Starved cores, presumably |
| `1442576` | `pin` | Full | 6% | 4 | 23,753 | **Failed** 12 | Starved cores, presumably |
| `1442576` | `evaluation` | Full | 5% | 6 | 18,384 | Passed |  |
| `6da2299` | `future_clock.embedded` | Full | 38% | 10 | 15,708 | Passed |  |
| `dbd09dd` | `lost_disks` | Full | 37% | 6 | 17,754 | **Failed** 9, 12, 29 | Checks 9 and 29 did not know probes yet; starved cores |
| `d087fc2` | `certificates` | Full | 24% | 4 | 1,522 | **Failed** 9, 12, 28, 29 | Probes, likewise. Handshakes starved the recorder from the start, so 28 lacked decisions |
| `d087fc2` | `import` | Full | 27% | 4 | 14,908 | **Failed** 12 | Starved cores, presumably |
| `a833e41` | `evaluation` | Full | 28% | 5 | 17,504 | Passed |  |
| `eca25b7` | `small_fleet` | Full | 26% | 4 | 250 | Passed |  |
| `fc041c7` | `lost_disks` | Light | 28% | 3 | 6,618 | **Failed** 12 | Starved cores, presumably |
| `fc041c7` | `future_clock.cluster` | Light | 31% | 4 | 6,925 | **Failed** 12 | Starved cores, presumably |
| `27c53bf` | `five_nodes` | Light | 28% | 2 | 7,777 | **Failed** 12 | Starved cores, presumably |
| `27c53bf` | `erasure` | Light | 27% | 5 | 7,506 | **Failed** 32, the export | [The export lost a race](#findings) |
| `2e25806` | `full_size` | Full | 29% | 5 | 2,367 | Passed |  |
| `2e25806` | `lost_validations` | Light | 29% | 7 | 9,508 | **Failed** 12, its own limit | [A trial stayed open](#findings); starved cores |
| `47a6b35` | `membership` | Light | 28% | 2 | 9,763 | **Failed** 12 | Starved cores, presumably |
| `a387597` | `sites.three` | Full | 10% | 1 | 4,402 | Passed |  |
| `0947372` | `successive_losses` | Full | | | | **Stopped** | Not restored in time, then stopped during the export. It needs six cores of its own, and shared them with `sites.two` by mistake |
| `09fa08b` | `sites.two` | Full | 19% | 1 | 5,733 | **Failed** 5, 12 | Starved by that mistake: two updates were pending for over 16 s |

## Runs without a verdict

| Runs | Purpose |
|---|---|
| Six of `overload`'s first round, with the nodes on two cores | [The restoration's timeline](bugs/slow-restore.md): 117, 79, 98, over 130, 131 and 121 s |
| The first 12 s of `failover`, three times, and of `unusable_voters.catch_up` | [CPU time by process](bugs/handshake-overload.md) |
| The start of `processes`, on `287d31d` and on the source with the new gate | The comparison above. Neither used clearly more CPU time |

## Runs of the failure domains' author (a model)

- `sites.two` at 60 sessions/s, on three shared cores with 34% steal time, **failed** check 12 only: 588 of 4,978 uploads and 213 of 4,357 check-ins. `sites.three` and `successive_losses` were stopped.
- On `18c5c11`, which had wrongly lowered their load to 20 sessions/s, all three passed. The load is 60 again.

## Findings

- **Probes** have the weight 0 and a deadline of 1 ms, as designed. Checks 9, 28 and 29 now [require exactly that](weakened-fault-tests.md#the-harness-of-release-040-against-that-of-c518c5e).
- **A trial stayed open** from 20 s to 154 s in `lost_validations`, with 142 reports, until a rollback cancelled it. The next stayed open to the end. Timeouts had lost many invitations, so this is probably the known issue of [lost validation requests](bugs/lost-validation-requests.md). That was not established.
- **An export can lose a race with erasure.** Once the last version has expired, an idle cluster seals in each erasure interval, here 4 s, and erases each new seal at once. An export fails after four attempts that each take longer. Release 0.3.0 has the same rule. At an age of days the interval is hours, so nothing was changed.

## The suite on an idle machine

Source `d14731e`, seed 1, eight scenarios at a time on 32 cores, with at most 5% steal time. Of 48 scenarios,
42 passed and four failed. No check found a lost or changed acknowledged update. The run's timeout of 26 minutes
ended it at the start of `failover` and `overload`.

| Failed | Check | Cause |
|---|---|---|
| `every_failpoint.cleanup`, `failed_writes.cluster` | 9: a probe's update had a weight | The operator lowered and raised `max_staleness` while the update was pending. Its base was then below `minimum_base_version`, where the step does not read version entries, so it counted as ordinary. Such updates now get the weight 0 wherever probes are possible. Keeping the entries of pending updates would be exact, but changes which entries a snapshot holds |
| `firewalls.coordinator`, `firewalls.ports` | 28: probes accepted a version although devices validate | In a replay of both, `is_distinct` was true for the validators in one clustering only. The first guess, that the firewall had silenced the validators, was wrong. The scores now [accumulate](census.md#biased-subsets). On `2f4ff61`, `firewalls.coordinator` passed at 11% steal time. `firewalls.ports` passed 28 but **failed** 12 at 33%, with 18% of its check-ins unanswered |

Earlier, at a load average of 85, one scenario of the continuous integration (source `8a3062f`) failed check 12, with 5% of its requests unanswered.

## `failover` and `overload` on an idle machine

Source `5343e0b`, seed 1, each on eight cores. Both passed without any change, so their earlier failures on six contended cores did not show a defect.

| Scenario | Steal time | Acknowledged | Longest stall of acknowledgements, of versions | Margin |
|---|---|---|---|---|
| `failover` | 2% | 32,869 | 1.0 s, 3.5 s | The limits are 2 s and 6 s |
| `overload` | 1% | 12,919 | 4.5 s, 4.3 s | The first restoration took 65 s of 90 |

## Slow nodes, sites and voters

Every run is listed, with seed 1. **Steal time came in cycles of 4 s:** about 2 s near zero, then 2 s at three times the mean or more. In one timeline, every node's median latency followed that cycle between 20 ms and over 1 s, and not the seals.

| Source | Scenario | Cores | Steal time | Acknowledged | Result |
|---|---|---|---|---|---|
| `eb6c3cd` | `slow_nodes` | 6 | 44% | 10,731 | **Failed:** two nodes did not answer `/ready` in 2 s while all were slow. None had declared itself slow. One `strace` stopped every system call of all nodes, so each node now has its own. The run also showed [a late handover](slow-nodes.md#what-failed) |
| `eb6c3cd` | `sites.distant` | 6 | | | **No start:** the harness's relay imported the wrong `operator` module |
| `91eca1e`, without voter replacement | `voters.restart` | 4 | 24% | 344 | **Failed,** as it must: no service within 90 s |
| With voter replacement | `voters.restart` | 4 | 33% | 3,666 | Passed. The two voters resumed within 18 s |
| The same | `voters.six_losses` | 4 | 30% | 16,402 | **Failed** 37 only, with gaps of 3.1 s in the examples, while the six empty nodes returned. Each vote was restored within 48 s. The scenario has since got six cores, like `successive_losses` with its seven nodes |
| The same | `voters.flapping_node` | 4 | 17% | 7,874 | Passed |
| The same | `voters.flapping_link` | 4 | 29% | 8,873 | Passed |
| The same | `cut_off_old_disks` | 4 | 27% | 8,580 | **Failed:** a second cluster; see below |
| The same | `voters.one_old_disk` | 4 | 17% | 9,836 | Passed. The old disk was then chosen at random |
| `2116f71` | `voters.two_old_disks` | 4 | 26% | 9,609 | Passed |
| `8287094`, with delegates | `sites.distant` | 6 | 34% | 13,558 | **Failed** 33's service clause only. Each loss stalled for 2.0 s. Gaps of 3.0 to 3.9 s followed the return, most while the vote moved back, which took 26 s and three invitations. That has since been fixed |
| `ac48f2f` | `slow_nodes` | 6 | 34% | 11,223 | **Failed** as before, for one node, which ended the run after three of five faults. The two slow nodes were detected in 3 and 6 s, and check 36 passed, but against a usual p99 of 0.7 to 1.1 s |
| `388ba5c` | `failover` | 8 | 25% | 25,768 | **Failed** 12 only: 5% of the check-ins, and 35% of the late retries, timed out. The stalls were within their limits, at 1.7 and 3.8 s |
| `388ba5c` | `twelve_nodes` | 8 | 27% | 3,777 | **Failed** 12 only: 1.5% of the uploads |
| `deaeaf1` | `slow_nodes` | 6 | 12% | 8,718 | **Failed** 36 in its second fault: a leader with a tenth of the CPU time was detected only after 20 s. With slow fsyncs, the others' p99 was 137 ms, against 266 before |
| The same, with a timeout of 5 s for comparisons | `slow_nodes` | 6 | | | **Stopped** in its fourth fault, to free the cores. Three slow nodes were detected in 3 to 4 s, and no role moved while all were slow. No history was checked |

**Two old disks behind a partition form a second cluster.** All three first voters had been replaced. Two returned from early copies, and the third had stopped first, so none knew a later voter. They served version 10 beside the real cluster's 160, and went on after the partition had healed. That exceeds the [fault bound](voter-membership.md), since no reachable node could reveal it. The run was first named `voters.two_old_disks`; it now runs only by name, and that name has the same disks with a working network. A cold start has since asked the spare nodes first, and a voter that learns of three other voters exits.

## `unusable_voters` with voter replacement

All four failed on `56c2dfdf`, since a voter that is stopped or paused to make it lag is now removed.

| Scenario | Cause | Change | Rerun |
|---|---|---|---|
| `applied_index` | **A defect.** One of two voters had a database on which etcd hangs, and each cold start kept it | It starts empty beside a verified member (`b1ca8144`). The scenario is unchanged, and now has two voters | Passed, 19,162 acknowledged |
| `full_disk` | Two voters remained, and one had no space. That [stays open](../README.md#known-issues) | The third lags with blocked etcd ports, which keeps its vote, and is killed afterwards | Passed, 50,594 |
| `catch_up` | The leader was one of two voters. The harness's exception left it stopped, so the export failed too | The same block replaces the long pause or partition | Passed, 50,535 |
| `damaged_snapshot` | The removed member rejoined empty, without a snapshot | The same, and then the pause | **Failed** once, then passed, 27,489 |

In that failure, the lagging member needed no snapshot, presumably because a queued message outlasted the block. The lag now counts from the leader's index after 10 s. A run of three at once on saturated cores was stopped, and so was one of `catch_up` before that correction.

## The 44 scenarios that share cores

Source `56c2dfdf`, seed 1, eight at a time on 26 cores, beside other work. **34 passed and ten failed,** among them the four above. Both `firewalls` scenarios and `channels` passed. None of these six was rerun, and none lost or changed an update:

| Failed | Check | Steal time | Reading |
|---|---|---|---|
| `embedded_disk` | 12: 3.4% of the check-ins timed out | 1% | In the first eight seconds, while eight scenarios started and the node kept publishing. The cause was not established |
| `import` | 5, by 1.2 s, and 12 | 18% | Its timeouts began within two seconds of those of the next row's two scenarios, so the host probably stalled |
| `future_clock.cluster`, `future_clock.embedded` | 12 | 31, 32% | |
| `moved_voters` | 12: 1.1% | 34% | |
| `lost_validations` | Its own minimum: 22 trials after a lost request, of 33 | 25% | Not examined. The gate's handling of lost requests has changed |

## The scenarios with cores of their own

Source `35832b17`, seed 1. Nine ran at 26 to 44% steal time, and the four that failed ran again with less.

| Scenario | At 26 to 44% | Again | Steal time | Acknowledged |
|---|---|---|---|---|
| `sites.two`, `sites.three`, `twelve_nodes`, `voters.six_losses`, `successive_losses` | Passed | | | |
| `failover` | **Failed** time limits | Passed | 2% | 31,750 |
| `overload` | **Failed** time limits | Passed | 1% | 10,022 |
| `sites.distant` | **Failed** 33, with a gap of 4.9 s | Passed | 10% | 12,121 |
| `slow_nodes` | **Failed** 36: a throttled node kept etcd's leadership, and the p99 was 1.6 s against a limit of 0.73 s | **Failed** 36 in its first fault, slow fsyncs on etcd's leader: the p99 was 1.83 s, against 0.12 s before. The leadership took over 10 s to move | 20% | 3,293 |

## The independent tester's runs

Every run is listed, with seed 1, on six cores of a machine whose other cores were saturated. Two scenarios ran at a time unless the table says otherwise. That saturates those cores at 300 sessions/s: in `channels`, the median check-in took 1 s. The source is that of `src/`. No check found a lost or changed acknowledged update.

| Source | Scenario | Steal time | Faults | Acknowledged | Result |
|---|---|---|---|---|---|
| `35832b17` | `unusable_voters.catch_up`, restored | 6% | 2 | 22,721 | **Failed:** the paused voter was removed, so nothing was published until the killed leader returned |
| `35832b17` | `unusable_voters.full_disk`, restored | 1% | 4 | 13,569 | **Failed:** no start within 60 s |
| `35832b17` | `unusable_voters.damaged_snapshot`, with the long pause, allowing for a removal | 4% | 9 | 65,714 | Passed |
| `35832b17` | `lost_validations`, as one of three | 2% | 9 | 29,240 | **Failed** its minimum, with 10 trials of 33; see [below](#lost-validation-requests) |
| `35832b17` | `catch_up` with blocked ports, as one of three | 0% | 5 | 60,595 | **Failed** 12: 2.3% of the check-ins |
| `35832b17` | `damaged_snapshot` with blocked ports, as one of three | 0% | 11 | 35,945 | **Failed** 12: 13% of the check-ins |
| `35832b17` | `administration.nodes` for 50 s, as one of three | 3% | 3 | 8,486 | **Failed** 12 and 39 by [a defect](promise-check-0.4.0.md#defects-found), 41 and 44 by errors of the harness, and 18 and 40 for lack of evidence |
| `35832b17` | `administration.nodes`, as one of three | 1% | 24 | 53,934 | **Failed** 12 and 39 by that defect, 44 by an error of the harness, and 12 with 2.8% of the check-ins |
| `6ced49df` | `channels` | 3% | 5 | 18,611 | **Failed** 12: 1.2% of the check-ins |
| `6ced49df` | `administration.pruning` | 3% | 3 | 10,426 | Passed |
| `6ced49df` | `embedded_disk` | 0% | 13 | 9,906 | Passed |
| `6ced49df` | `import` | 1% | 7 | 17,585 | Passed |
| `6ced49df` | `future_clock.cluster` | 1% | 8 | 19,992 | Passed |
| `6ced49df` | `future_clock.embedded` | 1% | 12 | 17,497 | Passed |
| `6ced49df` | `moved_voters` | 6% | 5 | 19,688 | Passed |
| `6ced49df` | `pin` | 1% | 4 | 25,447 | Passed |
| `6ced49df` | `pruning` | 0% | 4 | 22,318 | Passed |
| `6ced49df` | `erasure` | 2% | 12 | 29,481 | Passed |
| `ce1defdf` | `administration.nodes` | 2% | 24 | 46,965 | Passed |
| `ce1defdf` | `full_disk_cold_start.killed` | 2% | 8 | 41,892 | Passed |
| `ce1defdf` | `unusable_voters.full_disk_with_vote` | 1% | 4 | 19,466 | Passed |
| `ce1defdf` | `administration.voters`, alone | 0% | 2 | 16,244 | **Failed** 44 by an error of the check. The same history passes the corrected one |
| `d8af608c` | `channels`, alone | 2% | 8 | 18,140 | Passed |
| `d8af608c` | `voters.flapping_node_with_spare`, alone | 3% | 1 | 7,689 | Passed |
| `d8af608c` | `full_disk_cold_start.with_vote`, beside `test_scenarios.py`, which passed | 0% | 12 | 62,853 | Passed |

In the runs of `35832b17`, each process also compiled the package at its start. Check 45 was also applied to the four repeated runs of the previous section, and passed.

The author of the voters' fixes (a model) ran the restored scenarios on four cores:

| Source | Scenario | Steal time | Faults | Acknowledged | Result |
|---|---|---|---|---|---|
| `6660403e` | `unusable_voters.full_disk` | 2% | 22 | 57,733 | Passed |
| The same, with a change for slow nodes | `unusable_voters.damaged_snapshot` | 1% | 9 | 33,862 | Passed |
| The same, with two of the cores shared | `unusable_voters.catch_up` | 1% | 4 | 62,039 | **Failed** 12: 2.1% of the check-ins, most in 3 s before the first fault. Both sequences published again within 7 s |

`slow_nodes` has since [passed](slow-nodes.md), after a fix.

### Lost validation requests

The cause is in the product. A replay of the export shows two trials that crashes held open:

- One request of 72 was unanswered, and the trial waited for slow devices for over 40 s, until a rollback cancelled it. The sample allows a share of 0.08 − 0.65/√n, which is under one request. Release 0.3.0's second sample ended this case.
- The next had 147 reports for 171 requests, and 20 of the others were known to be lost. It stayed open for the last 108 s.

Requests older than 95% of the latencies should count as lost. But the gate records a latency only once its request is `report_timeout_seconds` old, so it has none in the first 900 s. Commit `88bff78e` changed the handling of lost requests after this run.

## The release check

By a tester (a model) who wrote none of the source. Every run is listed, with seed 1. A scenario had its exclusive cores, or about three cores of a shared set, while other work used the rest of the machine. **Of 64 scenarios, 41 ran to their end, and 1 of those failed.** No check found a lost or changed acknowledged update. The source changed between the runs, so each row names its own. None ran on `dbde2386`, which later changed the gate's probes.

| Source | Scenario | Steal time | Faults | Acknowledged | Result |
|---|---|---|---|---|---|
| `9a38dd47` | `lost_validations` | 0% | 15 | 35,644 | Passed without a margin: 34 trials, of 33, and a gap of 20 s. The fix's author had stopped a run on saturated cores, with 18 trials and a gap of 47 s |
| `9a38dd47` | `unusable_voters.catch_up` | 0% | 4 | 51,522 | Passed |
| `9a38dd47` | `unusable_voters.damaged_snapshot` | 0% | 9 | 37,764 | **Failed** 30 for lack of evidence, by an error of the harness. It downloaded one early version, which had no compact form, and neither had any later one. Since `8a53eda4` it downloads each |
| `9a38dd47` | `unusable_voters.full_disk` | 0% | 22 | 58,457 | Passed |
| `9a38dd47` | `unusable_voters.applied_index` | 0% | 4 | 16,872 | Passed |
| `9a38dd47` | `start_gate` | 0% | 10 | 16,875 | Passed |
| `8a53eda4` | `moved_voters` | 0% | 5 | 19,535 | Passed |
| `58ebb15c` | `voters.restart` | 4% | 4 | 3,412 | Passed |
| `8a53eda4` | `unusable_voters.full_disk_with_vote` | 1% | 4 | 18,529 | Passed |
| `58ebb15c` | `cut_off_old_disks` | 6% | 5 | 9,641 | Passed |
| `58ebb15c` | `lost_disks` | 0% | 8 | 22,952 | Passed |
| `58ebb15c` | `voters.one_old_disk` | 5% | 4 | 9,319 | Passed |
| `58ebb15c` | `membership` | 1% | 2 | 20,662 | Passed |
| `58ebb15c` | `voters.flapping_node` | 2% | 1 | 7,489 | Passed |
| `58ebb15c` | `voters.two_old_disks` | 1% | 5 | 9,162 | Passed |
| `58ebb15c` | `every_failpoint.gate` | 3% | 28 | 68,857 | Passed |
| `e325cf2d` | `node_wait` | 0% | 4 | 15,886 | Passed |
| `e325cf2d` | `voters.flapping_link` | 0% | 1 | 8,075 | Passed |
| `e325cf2d` | `small_fleet` | 0% | 9 | 315 | Passed |
| `e325cf2d` | `firewalls.ports` | 0% | 6 | 33,365 | Passed |
| `e325cf2d` | `voters.flapping_node_with_spare` | 0% | 1 | 7,627 | Passed |
| `3785f48a` | `every_failpoint.writes` | 0% | 11 | 23,463 | Passed |
| `3785f48a` | `processes` | 1% | 8 | 17,075 | Passed |
| `3785f48a` | `failover` | 3% | 7 | 35,632 | Passed |
| `3785f48a` | `memory` | 1% | 4 | 23,413 | Passed |
| `3785f48a` | `failpoints` | 1% | 11 | 18,261 | Passed |
| `3785f48a` | `workers.cluster` | 0% | 12 | 21,736 | Passed |
| `3785f48a` | `network_and_power` | 0% | 10 | 17,725 | Passed |
| `3785f48a` | `client_library` | 0% | 13 | 3,770 | Passed |
| `3785f48a` | `overload` | 0% | 2 | 14,440 | Passed |
| `3785f48a` | `certificates` | 0% | 4 | 23,435 | Passed |
| `3785f48a` | `channels` | 0% | 7 | 17,046 | Passed |
| `3785f48a` | `data_cap` | 0% | 9 | 14,337 | Passed |
| `3785f48a` | `workers.embedded` | 0% | 15 | 20,958 | Passed |
| `3785f48a` | `unusable_voters.damaged_snapshot` | 0% | 9 | 36,366 | Passed, with the corrected harness |
| `3785f48a` | `workers.pruning` | 1% | 10 | 18,068 | Passed |
| `3785f48a` | `no_workers` | 0% | 7 | 17,827 | Passed |
| `3785f48a` | `full_size` | 0% | 14 | 1,341 | Passed |
| `3785f48a` | `five_nodes` | 0% | 4 | 20,806 | Passed |
| `3785f48a` | `embedded` | 0% | 15 | 11,692 | Passed |
| `3785f48a` | `slow_nodes` | 2% | 5 | 25,190 | Passed |
| `3785f48a` | `evaluation` | 0% | 12 | 18,449 | Passed |
| `3785f48a` | `archive` | 1% |  |  | **Stopped** at the end of the available time |

Sixteen more ran on `0998d574`, with 0 to 17% steal time:

- **Passed:** `sites.two`, `sites.three`, `twelve_nodes`, `voters.six_losses`, `pin`, `pruning`, `import`, `failed_writes.embedded`, `embedded_disk`, `future_clock.cluster`, `future_clock.embedded`, `slow_disks`, `administration.nodes` and `administration.pruning`. In `voters.six_losses`, an acknowledgement took up to 53 s.
- **Failed:** `sites.distant`, check 33, at 5% steal time. A site's loss stopped acknowledgements for 10.4 s, against a limit of 3 s.
- **Stopped** by an outer timeout: `successive_losses`.

**Without a result** at that time: `archive`, and the scenarios [below](#runs-of-the-voters-author).

`long_history` ran on `30511f1e` for 840 s of its 7,200, without steal time: 4 faults, 70,749 acknowledged updates, 12,515 versions and no violation. From the second fifth of the versions to the last, each node's memory grew by at most 3%.

### Runs of the voters' author

Every run of that author (a model) is listed. `administration.voters` had its six cores. All others had three, although `sites.distant`, `voters.six_losses`, `successive_losses` and `twelve_nodes` are specified for six. *Gap* is the longest time without an acknowledgement at a node that no fault had hit, where the limit of 3 s applies.

| Source | Scenario | Seed | Steal time | Acknowledged | Gap, s | Result |
|---|---|---|---|---|---|---|
| `0998d574` | `full_log_disk` | 1 | 1% | 28,188 | | Passed |
| `0998d574` | `firewalls.coordinator` | 1 | 5% | 23,187 | | Passed |
| `0998d574` | `every_failpoint.cleanup` | 1 | 0% | 13,986 | | Passed |
| `0998d574` | `failed_writes.cluster` | 1 | 1% | 41,112 | | **Failed** 12: 2.0% of the check-ins. The first timed out 2 s after the author had started a second cluster and tests on the same cores |
| `0998d574` | `erasure` | 1 | 4% | 30,253 | | Passed |
| `0998d574` | `sites.distant` | 1 | 6% | 12,605 | 1.2 | Passed. [Its earlier stall](voter-membership.md#a-removal-stalled-the-ledger) depends on when a buffer fills |
| `cf54a5ec`, with closed streams | `sites.distant` | 1 | 5% | 13,466 | 3.8 | **Failed** 33, by [three split votes](sites.md#split-votes) |
| Also, the pause after a split vote | `sites.distant` | 1 | 0% | 12,359 | 1.2 | Passed |
| The same | `voters.six_losses` | 1 | 1% | 15,827 | 1.1 | Passed |
| `18fee0cd`, with the jobs' shared ticks | `successive_losses` | 1 | 1% | 7,797 | | Passed, in 7.4 minutes |
| `14ac1787` | `administration.voters` | 1 | 0% | 14,757 | 1.1 | Passed |
| `1c7f2f41` | `failed_writes.cluster` | 1 | 1% | 41,813 | | Passed, alone on its cores |
| `1c7f2f41` | `twelve_nodes` | 1 | 4% | 4,046 | | Passed |
| `1c7f2f41` | `sites.distant` | 2 | 2% | 12,675 | 2.3 | Passed |
| `1c7f2f41` | `sites.distant` | 3 | 5% | 12,753 | 1.2 | Passed |
| `1c7f2f41` | `sites.distant` | 4 | 0% | 11,833 | 1.5 | Passed |
| `2e92db1b` | `sites.distant` | 5 | 1% | 12,202 | 1.3 | Passed |

`voters.six_losses` had reported stalls of up to 53 s. That is about the time between two losses: the report counted the voters that were still lost among the healthy nodes. Check 37 never did, and its limit of 3 s held. The report now omits a node whose earlier fault is still open.

### The reproduction scripts of earlier releases' bugs

These are not in the repository. Of 156, 152 ran, four to seven at a time on four cores, with at most 2% steal time: 93 on `9a38dd47`, 35 on `8a53eda4`, 24 on `58ebb15c`. **148 passed.** The four that need the most cores did not run: 96 nodes, the burst of 150,000, the large model and the slow node.

| Source | Failure | Cause | Second run |
|---|---|---|---|
| `9a38dd47` | After 14,670 old updates, the versions per hour fell from 146 to 47 | The product, and a regression. The buffer grew with every device that had ever uploaded | Passed on `e325cf2d`, with the fix `30511f1e`: 141, then 100, 92 and 114 |
| `9a38dd47` | With the domains a, a, b, a, no upload was acknowledged while the node of b was stopped | The script predates the rule that an upload needs both domains | None |
| `58ebb15c` | After the loss of one of two sites, 296 receipts were unavailable, and none was wrong | Likewise: it never declares that site lost | None |
| `9a38dd47` | The second operator's files | The script read a page of the manual that has moved | Passed with that path corrected |

Two scripts of old copies pass because a problem is reported. That copy still serves, which is a [known issue](../docs/known-issues.md#old-copies-clocks-and-links).

## The final check

Each of the 64 scenarios ran with seed 1 on three to eight cores of its own, beside up to seven others. Three fixes came during the check, so the source changed twice. **Only the last row is the released source.** `fc83f76f` changed erasure's clearing and one rule of the gate, and `0120b1d6` the archiver. No run lost or changed an acknowledged update.

| Source | Faults | Acknowledged | Passed | Failed |
|---|---|---|---|---|
| `5eef5a3d` | 182 | 508,725 | `administration.nodes`, `channels`, `every_failpoint.cleanup`, `every_failpoint.gate`, `every_failpoint.writes`, `full_size`, `import`, `lost_validations`, `overload`, `processes`, `pruning`, `sites.distant`, `successive_losses`, `voters.six_losses`, `workers.cluster` | `archive`, `erasure`, `network_and_power`, `slow_nodes` |
| `fc83f76f` | 72 | 217,490 | `administration.pruning`, `administration.voters`, `erasure`, `failover`, `network_and_power`, `sites.three`, `sites.two`, `slow_nodes`, `twelve_nodes`, `workers.pruning` | `archive` |
| `0120b1d6` | 296 | 762,583 | `archive`, `certificates`, `client_library`, `cut_off_old_disks`, `data_cap`, `embedded`, `embedded_disk`, `erasure`, `evaluation`, `failed_writes.cluster`, `failed_writes.embedded`, `failpoints`, `firewalls.coordinator`, `five_nodes`, `full_log_disk`, `future_clock.cluster`, `future_clock.embedded`, `lost_disks`, `membership`, `memory`, `moved_voters`, `no_workers`, `node_wait`, `pin`, `slow_disks`, `small_fleet`, `start_gate`, `unusable_voters.applied_index`, `unusable_voters.catch_up`, `unusable_voters.damaged_snapshot`, `unusable_voters.full_disk`, `unusable_voters.full_disk_with_vote`, `voters.flapping_link`, `voters.flapping_node`, `voters.flapping_node_with_spare`, `voters.one_old_disk`, `voters.restart`, `voters.two_old_disks`, `workers.embedded` | `firewalls.ports` |

Simulations at idle priority shared the cores of the first row, whose failures had 7 to 13% steal time.

| Failure | Cause | Outcome |
|---|---|---|
| `erasure`: three intact copies reported as corrupt | The eraser combined an older list of live extents with a newer `pruned_sequence`, and zeroed the weights at which replay starts. Until their repair, the archive could have the only copy | Fixed in `fc83f76f`, with a test that fails without it |
| `archive`, twice: the archive did not catch up after an outage | It read each payload by itself on a busy loop, and completed 0.3 seals/s of 0.8 | Fixed in `0120b1d6`. 200 payloads take 0.2 s instead of 1.5 |
| `network_and_power`, check 12: 10% of the check-ins timed out | The recorder itself did nothing for up to 1.9 s, while versions were published. Slow responses are not excluded | No fix. Its later pass proves nothing about this run |
| `slow_nodes`, check 36: a p99 of 45 ms, after 21 | Probably the other nodes' 46% more uploads and the moved publication. It is not proven | No fix. Likewise |
| `firewalls.ports`, check 28: probes accepted a version although devices validated | One publication completed the census's evidence, and then reviewed the open trial of probes before switching | [Open](../docs/known-issues.md#served-model) |

Both demos ran from a wheel and from a git URL of the released source, and replayed every version.

Of the 156 reproduction scripts, 144 passed on `5eef5a3d`, with up to nine at a time on four cores.

| Scripts | Cause | Second run, on the released source |
|---|---|---|
| Six with nginx | They refuse a host name in a new comment of `deploy/nginx.conf`, which was then removed | Passed |
| Two | They read pages of the manual that have moved | One passed with a link to the page; the other only checks that page's text |
| Two | They expect two domains to serve without one of them | None |
| The large model | 21 of 36 updates missed the deadline on the shared cores | Passed on four idle cores; the longest took 12.2 s of 20 |
| 96 nodes | No service within 90 s on the shared cores | Passed on five idle cores, with a median upload of 0.4 s |
