# Fault runs before release 0.3.0

Every run is listed. They used seven cores of a shared machine, two or three scenarios at a time, while the source changed. No check found a lost or changed acknowledged update.

## CI's rotation and `workers.pruning`, seed 1, on `f84863c`

16 scenarios had 109 faults and 270,912 acknowledged updates. `slow_disks` failed check 12: 67 of 4,519 uploads and 8 of 443 receipt queries timed out. Three scenarios and the etcd tests shared the cores, which were 96 to 99% busy, and the recorder's own timers were 0.5 s late. Its two later runs passed. The other 15 had no violation.

The earlier failure of `workers.pruning`, in which no download was refused, did not recur: this run had 327 refusals. Its cause is unknown.

## Later runs, in order

| Scenario | Seed | Cores busy | Faults | Acknowledged | Violations |
|---|---|---|---|---|---|
| `failed_writes.embedded` | 1 | 86% | 4 | 12,582 | 0 |
| `failed_writes.cluster` | 1 | 87% | 8 | 28,672 | **1** |
| `erasure` | 1 | 80% | 13 | 28,215 | 0 |
| `node_wait` | 1 | 87% | 4 | 11,452 | 0 |
| `firewalls.coordinator` | 1 | 75% | 2 | 23,664 | 0 |
| `full_log_disk` | 1 | 69% | 7 | 13,177 | 0 |
| `embedded` | 1 | 75% | 19 | 10,188 | 0 |
| `every_failpoint.writes` | 1 | 87% | 11 | 21,683 | 0 |
| `every_failpoint.cleanup` | 1 | 89% | 8 | 10,686 | **1** |
| `firewalls.ports` | 1 | 91% | 6 | 32,406 | 0 |
| `every_failpoint.gate` | 1 | 91% | 25 | 36,021 | **2** |
| `every_failpoint.cleanup` | 1 | 92% | 8 | 8,787 | 0 |
| `failed_writes.cluster` | 1 | 95% | 8 | 25,734 | 0 |
| `unusable_voters.applied_index` | 1 | 91% | 4 | 32,036 | 0 |
| `evaluation` | 2 | 90% | 9 | 21,587 | 0 |
| `lost_validations` | 1 | 90% | 18 | 33,835 | 0 |
| `import` | 2 | 87% | 7 | 13,489 | 0 |
| `data_cap` | 2 | 91% | 9 | 14,159 | 0 |
| `failpoints` | 2 | 90% | 8 | 22,738 | 0 |
| `slow_disks` | 2 | 77% | 4 | 23,900 | 0 |
| `lost_disks` | 2 | 79% | 13 | 19,230 | 0 |
| `pruning` | 2 | 67% | 15 | 19,689 | 0 |
| `embedded` | 2 | 73% |  |  | **Stopped** |
| `processes` | 2 | 82% | 10 | 17,344 | 0 |
| `start_gate` | 2 | 86% | 11 | 14,916 | 0 |
| `small_fleet` | 2 | 94% | 8 | 232 | 0 |
| `membership` | 2 | 92% | 6 | 30,986 | 0 |
| `archive` | 2 | 92% | 5 | 28,368 | 0 |
| `moved_voters` | 2 | 91% | 7 | 19,598 | 0 |
| `workers.cluster` | 2 | 93% | 9 | 21,763 | 0 |
| `every_failpoint.gate` | 1 | 80% | 24 | 50,432 | 0 |
| `unusable_voters.full_disk` | 1 | 92% | 22 | 53,812 | 0 |
| `old_disk_hard_case` | 1 | 94% | 60 | 75,763 | 0 |
| `unusable_voters.catch_up` | 1 | 94% | 4 | 59,476 | 0 |
| `start_gate` | 3 | 91% | 10 | 16,961 | 0 |
| `unusable_voters.damaged_snapshot` | 1 | 89% | 9 | 35,660 | 0 |
| `embedded` | 2 | 79% | 18 | 11,780 | 0 |
| `unusable_voters.applied_index` | 1 | 87% | 4 | 25,032 | 0 |
| `full_disk_cold_start` | 1 | 86% | 12 | 57,788 | **2** |
| `slow_disks` | 1 | 87% | 4 | 25,120 | 0 |
| `lost_disks` | 3 | 90% | 8 | 19,287 | 0 |
| `network_and_power` | 1 | 90% | 9 | 13,558 | 0 |
| `failpoints` | 3 | 77% | 10 | 20,806 | 0 |
| `future_clock.embedded` | 1 | 76% | 12 | 16,202 | 0 |
| `embedded_disk` | 1 | 76% | 15 | 10,652 | 0 |
| `memory` | 1 | 78% | 4 | 23,130 | 0 |
| `full_size` | 1 | 78% | 17 | 1,311 | 0 |
| `client_library` | 1 | 87% | 13 | 4,281 | 0 |
| `five_nodes` | 1 | 82% | 10 | 20,061 | 0 |
| `no_workers` | 1 | 69% | 15 | 16,601 | 0 |
| `workers.embedded` | 1 | 73% | 15 | 20,937 | 0 |
| `future_clock.cluster` | 1 | 70% | 10 | 14,393 | 0 |

| Failed run | Cause |
|---|---|
| `failed_writes.cluster` | The new fault listed the damaged files only at its end, when one had been deleted |
| `every_failpoint.cleanup` | [A crash was logged late](bugs/failpoint-crash-time.md) |
| `every_failpoint.gate` | The new scenario waited 6 s for a failpoint, and the rejoin took longer. It now waits 30 s |
| `embedded`, seed 2 | [The detection of old copies](bugs/old-copy-evidence.md) stopped a healthy node. The run was ended early, and the same seed passed after the fix |
| `full_disk_cold_start` | [Check 28 was wrong after a pause](bugs/check-of-ignored-reports.md) |

`old_disk_hard_case`, `unusable_voters.full_disk` and `unusable_voters.catch_up` ran before the last two changes to the health check, and `start_gate`, `unusable_voters.damaged_snapshot` and `full_disk_cold_start` before the last one.

## `failover`

It needs eight idle cores. With that requirement lowered to the seven available, every run saturated them and failed check 12. The limit of 2 s without acknowledgements held each time.

| Source | Seed | Check-ins that failed outside the faults | Longest stall | CPU time of nodes and recorders |
|---|---|---|---|---|
| `abc32d2` | 1 | 44% | 1.4 s | |
| `abc32d2` | 2 | 8.0% | 1.1 s | |
| `6be5a14` | 1 | 6.0% | 0.9 s | 614 s |
| Release 0.2.0 | 1 | 2.3% | 0.6 s | |
| Release 0.2.0 | 1 | 2.5% | 1.4 s | 662 s |

The nodes logged refused connections: a client that times out after 1 s needs a new handshake. The newer source failed more requests in all three runs, at a similar CPU time. Whether that is a regression needs a run on enough cores. The earlier stall of 2.98 s did not recur.

One more run of each source, seed 1, had 16 cores to itself while other cores of the machine were in use. Both failed check 12: `610fdb6` with 359 of 7,566 check-ins (4.7%), and release 0.2.0 with 78 of 4,369 (1.8%). Their longest stalls were 0.8 s and 2.8 s. More cores thus did not help, and the newer source was worse again.

[The cause](bugs/reconnections-after-failover.md) was then found with these runs, on eight cores of their own. The others were busy, and steal reached 15%. "Late retries" are the uploads after the load.

| Source | Seed | Acknowledged | Result |
|---|---|---|---|
| `5c96a7a` | 1 | 32,837 | **Check 12:** 487 of 3,567 late retries failed |
| `5c96a7a`, under a profiler | 1 | 29,742 | **Check 12:** 215 of 3,499 |
| `5c96a7a`, 30 s, with the recorder counting its connections | 1 | 15,510 | **Check 12:** 130 of 3,173 |
| With the first half of the fix, and that count | 1 | 32,246 | No violation |
| With the whole fix | 1 | 34,888 | No violation |
| `4c12a13` | 1 | 33,841 | No violation |
| `4c12a13` | 2 | 34,719 | No violation |

## After the fixes of `failover` and of the start gate, seed 1

The first two ran on `5c96a7a` with the change of `f404c0c`, and the others on `f404c0c` with that of `71a1255`. `overload` had eight cores. Most others had four, and `old_disk_hard_case` shared eight with two scenarios.

| Scenario | Faults | Acknowledged | Violations |
|---|---|---|---|
| `overload` | 2 | 16,445 | 0 |
| `long_history`, on tmpfs | 4 | 294,421 | 0 |
| `start_gate` | 16 | 16,455 | 0 |
| `full_disk_cold_start` | 12 | 70,461 | 0 |
| `unusable_voters.applied_index` | 4 | 17,730 | 0 |
| `unusable_voters.catch_up` | 4 | 37,193 | 0 |
| `unusable_voters.damaged_snapshot` | 9 | 24,528 | 0 |
| `unusable_voters.full_disk` | 22 | 47,803 | 0 |
| `old_disk_hard_case`; a duplicate run was stopped early | 60 | 51,972 | 0 |
| `processes`, with [16 busy loops per core](bugs/overload-limits.md) | 0 | 9,981 | **208** |

The etcd fuzzer passed seeds 1 to 20. [A file limit during a cut](bugs/etcd-stops-accepting.md#a-third-outage) had **39** violations before its fix, and none in two runs after it.

`long_history` reached 101,255 versions. From the second to the last fifth, each ledger process grew by about 5 MB, or 4%, to at most 132 MB, and by at most 0.6 MB in the last. etcd's database stayed at 1.8 MB. A restart took 2.1 s, and 3.1 s for all three.

## The whole suite, seed 1, on `aab593f`

It had 15 cores of a busy machine. None of its 43 scenarios had a violation.

Runs on two saturated cores, while the source changed, failed `archive` twice (archiving was slower than sealing), `future_clock.cluster` once (check 12) and [`lost_validations`](bugs/lost-validation-requests.md) twice. On two cores, `erasure`, `future_clock.embedded`, `node_wait`, `embedded`, `pruning`, `data_cap`, `import` and `small_fleet` passed, and so did two further runs of `future_clock.cluster`. `archive` and `future_clock.cluster` also passed on seven cores, on `b953f8f`.

## After the changes to the gate's timeouts and the log client, seed 1

All had three cores. A "shared" run had a second scenario on them, and at times other tests.

| Scenario | Source | Cores | Violations |
|---|---|---|---|
| `start_gate`, `firewalls.ports`, `node_wait` | Before `387224a` | Shared | 0 |
| `firewalls.coordinator`, twice | Before and after `387224a` | Shared | **2 and 5, of check 12** |
| `firewalls.coordinator` | After `387224a` | Alone | 0 |
| `start_gate`, `full_disk_cold_start`, `old_disk_hard_case` | `c274766` | Shared | 0 |
| `unusable_voters.applied_index`, `unusable_voters.catch_up` | `c274766` | Shared | **2 each, of check 12** |
| `unusable_voters.damaged_snapshot` | `c274766` | Shared | **2 of check 12, and check 28 found no decision** |
| `unusable_voters.damaged_snapshot`, `unusable_voters.applied_index` | `d995e3a` | Alone | 0 |

In the second failed `firewalls.coordinator`, the healthy nodes' median latency was about 1.5 s too, which points to saturation. `unusable_voters.catch_up` was not repeated alone. Several runs were stopped without a verdict, to free the cores or to use newer source: among them three of `old_disk_hard_case`, and the only one of `unusable_voters.full_disk`. The etcd fuzzer passed seeds 1 to 20 on `d995e3a`.

## The whole suite on `b0d0257`, seed 1

On 12 cores of a busy machine, 41 of 43 scenarios passed, with 472 faults and 884,918 acknowledged updates. Both others failed check 12:

- `embedded`, because the harness [did not log a downtime](weakened-fault-tests.md#a-crash-during-a-trigger).
- `unusable_voters.full_disk`: 105 of 8,678 check-ins failed, all in the first four seconds and before any fault. Four scenarios were starting at once.

All 105 were timeouts, so no node gave a false reason. The cores were saturated: the recorder's own timers were up to 1 s late, and for up to 0.6 s it started and finished no request on any node. Measured alone on three cores, which is its share by default, the scenario left only 0.1 to 0.5 of a core idle before its first fault, and the recorder waited for a core 55 to 77% of the time. Two scenarios on three cores, as in the shared runs above, thus need more than they have. The histories of those runs were not examined again. No limit was changed.

## `network_and_power`, and the runs after its fix

A second run of the whole suite passed 41 scenarios, was interrupted in `overload`, and failed `network_and_power` through [a race in the harness](bugs/unmount-after-kill.md).

After that fix and the [stricter timing of crashes](bugs/failpoint-crash-time.md), these ran one at a time on five cores, at times beside other tests. None had a violation.

| Source | Seeds | Scenarios |
|---|---|---|
| `52a3cc4` | 1 | `unusable_voters.full_disk` (on three cores), `network_and_power`, `embedded`, `embedded_disk`, `failpoints`, `start_gate`, `every_failpoint.cleanup`, `workers.embedded`, `workers.cluster`, `small_fleet`, `lost_validations` |
| `f264f7b` | 2 and 3 | `embedded`, `failpoints`, `start_gate`, `workers.cluster`, `import`, `moved_voters` |
| `92999fd` | 1 | `membership`, `network_and_power`, `node_wait`, `firewalls.ports`, `firewalls.coordinator`, `lost_disks`, `five_nodes` |
| `c040c5c` | 1 | `start_gate` |

## The release's source

- **The suite, seed 1,** ran four scenarios at a time on 16 cores of a busy machine. This entry covers its first 17 scenarios. `unusable_voters.catch_up` failed check 12: 91 of 3,724 check-ins failed in the first three seconds of load, while four scenarios were starting. The recorder itself started and finished no request for up to 0.7 s, as in the saturated run on `b0d0257`. The other 16 had no violation.
- **A history by an independent tester (a model)** had 20,752 requests, 2,026 updates and 33 faults, on three nodes and on one, and no violation.
- **Upgrades** from 0.1.0 and 0.2.0 passed: embedded, on three nodes, one node at a time under load, and with each release's example programs.

Shortly before, `firewalls.coordinator` failed check 12 twice on two cores, where `08edbb6` passed it once. It passed on five cores. On `08edbb6`, `long_history` reached 101,624 versions and 443,644 updates without a violation. From the second to the last fifth, its ledger processes grew by 3 to 4%, to at most 137 MB.

## Leads that did not reproduce

- **etcd damage that passes every check.** The fuzzer passed seeds 1 to 20 twice, the second time after the last change to the health check, and seeds 101 to 120 once. A system without `F_NOTIFY` was not tried.
- **A refused first check-in before an import.** The script passed 20 of 20 runs.
- **The other unexplained failures** of release 0.2.0, in benchmarks and on separate machines, were not rerun.
