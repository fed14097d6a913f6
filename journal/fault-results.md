# Results of the fault runs

Every run is listed, failed ones included. [fault-harness.md](fault-harness.md) has the design.

## Release 0.1.0

The runs are from commit `77fba56`, on virtual machines. Those marked † are from `92b29dc` or `e803e0e`, before the present recovery of etcd. They precede three fixes: a rollback's copy of its weights, `pause` during a partition, and the cold start beside a hung member. No run lost or changed an acknowledged update.

| Runs | Faults | Acknowledged updates | Violations |
|---|---|---|---|
| Two clusters of three separate machines | 50 | 201,032 | 0 |
| `make fault-test`: the 20 default scenarios | 334 | 412,869 | 0 |
| The same with another seed | 354 | 399,672 | **3,501:** a [rollback during an archive outage](fault-harness.md#a-rollback-that-depended-on-the-archive) stopped publication for 90 s. This is fixed |
| `start_gate --seconds 240` and `unusable_voters`, which reached the failpoints that the default scenarios did not | 87 | 178,313 | 0 |
| `full_disk_cold_start` | 12 | 63,585 | 0 |
| `old_disk_hard_case`, 20 times | 60 | 47,211 | 0 |
| `overload` | 2 | 37,875 | 0 |
| `overload`, on cores that 20 other processes also used† | 1 | 18,093 | **1:** the killed node was still repairing after 90 s |
| `slow_disks` and `lost_disks`, with 4 busy loops per core | 15 | 81,696 | 0 |
| Those two, `membership` and `pruning`, with 8 per core† | 22 | 54,079 | 0 |
| `slow_disks` with 16 per core† | 2 | 3,788 | **41:** updates waited up to 21 s against 16 s, and a node did not answer status requests |
| `long_history`, 100,691 versions, on tmpfs; on `9330108` | 4 | 177,279 | 0 |

Each cluster of separate machines had TLS, an S3 archive (moto), and an operator who rolled back, paused, changed the bound, revoked tokens, and rotated and retired keys throughout. One had the default settings, and one an evaluation hook. The faults were power loss of one and of all machines; symmetric and one-way partitions; packet loss; each disk capped at 20 operations/s; a full, a corrupt, an empty and an old disk; a clock jump; an archive outage; kills; pauses; a voter that lagged until it needed a snapshot; and a destroyed and replaced machine.

| Target | Measured |
|---|---|
| Acknowledgements resume within 2 s after one node is killed, paused or cut off at 400 uploads/s | At most 1.0 s in the 18 faults of two `failover` runs |
| Publication resumes within one interval (1 s) plus 5 s | At most 2.9 s in the same runs |
| Publication continues beside one slow or hung disk | A gap of at most 2.5 s in `slow_disks`† |
| An update is resolved within the deadline, 16 s in these scenarios | At most 8.7 s beside up to 8 busy loops per core, and 11.5 s in `overload`† |
| Memory grows under 10%, and etcd's database stays bounded | At most 5.5% in `memory`, and 1.2% in `long_history`, to 121 MB per node. etcd's file stayed at 1.7 to 1.8 MB |
| A restart takes under 10 s | After 100,691 versions, at most 2.2 s until one restarted node served, and 3.6 s for all three |
| Replay is bit-exact elsewhere | Every run's export, with Nehalem BLAS kernels, three threads and no AVX in NumPy |

The journal has the designs that missed the deadline, on [starved](publisher-takeover.md) and on [overloaded](overload.md) nodes.

## Release 0.2.0

The *frozen* source is that of `69e76c4`. The *final* one, of `03658be`, has one more fix in the default policy. The *released* one, of `68fd247`, also has a [fix of erasure](erasure.md). *Steal* is the share of a virtual machine's busy time that its host withheld.

### Final runs

| Run | Source | Faults | Acknowledged | Violations |
|---|---|---|---|---|
| Every default scenario (33), seed 1, on 16 cores in 22 minutes | `85e990a`; three files of the default policy changed afterwards | 364 | 662,450 | 0 |
| Three separate machines of 8 cores; steal 29 to 57% | Frozen | 14 | 107,633 | 0 |
| The same machines, with `validation.report_timeout_seconds=20` and an empty disk | Final | 8 | 54,748 | 0 |
| The first of these two again; steal 21 to 32% | Final | 14 | 101,825 | 0 |
| Once more; steal 25 to 33%. The longest gap between acknowledgements was 9.6 s, at a node's replacement | Released | 14 | 109,121 | 0 |
| 17 scenarios on virtual machines of 8 cores, with `old_disk_hard_case` and `full_disk_cold_start` | Frozen | 303 | 401,720 | 1, the harness's; see below |
| CI's rotation on two cores: `processes` and `lost_disks` | Frozen | 12 | 41,807 | 0 |
| Eight scenarios there | Final | 104 | 128,964 | 0 |
| `erasure` there, six runs | Three frozen, three final | 128 | 172,612 | **Three runs failed;** see [below](#still-open) |
| `erasure` and `archive`, seed 3, on one machine | With the fix of erasure | 34 | 40,189 | 0 |
| `failover` on the virtual machines, three runs | Final | 20 | 91,667 | **Two runs failed** check 12: 1.3 to 8% of requests timed out, with 10 and 16% steal. The third had 3% |
| `long_history` with the default policy. On starved cores it reached 51,890 of its 100,000 versions. Memory grew by at most 4.7% | `7176e7f` | 4 | 364,586 | 0 |
| The etcd fuzzer, seeds 1 to 20 | `0fafe20` | 20 | | 0 |

None of these runs crashed at the failpoints `archive.before_record`, `extent.after_quorum` and `publication.after_sums`: a scenario's time ends before its shuffled list of faults does.

The separate machines had the defaults (TLS, eight workers, `fedpace-2`, validation, deadlines, compact transfers), except `maximum_interval_seconds=5`. The load was 460 sessions/s of 120,000 devices on 4,728 parameters, and 23/s of the Python client of 0.1.0. An operator rolled back 8 times, paused 8 times, revoked 25 tokens and retired 6 keys. The faults were a destroyed and replaced machine, power loss of one and of all, a symmetric and two one-way partitions, a kill, a pause, killed and paused workers, two clock jumps, and a start with the clock 400 days ahead. The first history has 62 decisions of the gate, 39,763 deadlines, 39,829 compact offers and 4,827 updates of the old client. All 153 versions replayed on the fourth machine.

In the first run the gate started no trial in the last 130 s, which had both power losses. From the code, the cause is its limit of 32 trials that await late reports: a request whose reply a fault had lost held the oldest for `report_timeout_seconds`, 900 s. That only delays the served model. The second run had 20 s instead, to cover the gate under those faults.

| Measure | One machine | Separate machines |
|---|---|---|
| Longest time without an acknowledgement on a healthy node, while another is killed, paused or cut off | 0.6 s in `failover`, against 2 s | 4.8 s, and 6.8 s for the destroyed machine. These recorders wait 3 s for an answer, and have a bound on open sessions |
| Longest time without a version then | 2.4 s, against 6 s | 8.0 s, against the deadline of 20 s |
| Longest time without an acknowledgement after all three nodes stop | 4.8 s after SIGKILL in `memory` | 6.1, 7.2 and 9.6 s from the power loss |
| Acknowledgements under `overload` | 162/s, against 50 | |

### What each promise rests on

| Promise | Evidence |
|---|---|
| The README's five guarantees, and 1 to 16, 18 to 20, 23, 26 and 28 to 30 of [the manual](../docs/reference/guarantees.md) | Both the separate machines and the scenarios |
| 17, 21, 22, 24, 25, 27, 31 and 32; a full, slow, old or corrupt disk | The scenarios only |
| The model's quality: untouched values, learning, the served loss, rare devices, changes of options | `tests/policy/properties/`. Random payloads cannot show them; the histories show only that the gate withholds a worse version, and that a rollback restores the served weights |
| The upgrade from 0.1.0 | `tests/compatibility/`; no history under faults |
| The C client, the caching proxy, admission shares, the shares of the data cap that depend on devices' waits, and the output of `status` | Their own tests; no history under faults |

### Failed runs

[fault-harness.md](fault-harness.md#bugs-found) explains the product's bugs. No run lost, duplicated or changed an acknowledged update, except where a wrong clock erased payloads early.

| Source | Runs | Violation | Cause |
|---|---|---|---|
| `eab73fe` | 17 scenarios | 8, in the first version after a change of policy | Such a step now starts from the inference weights, as intended. The check follows |
| `713f838`, `eab73fe` | Separate machines; `embedded`, `embedded_disk`, `failover` | 12: 1.3 to 6.9% of requests timed out | In the scenarios, the final receipt queries. On the separate machines also one node without workers, with 40% steal |
| `eab73fe` to `ac52c51` | `overload`, 4 of 4 runs | A node was not restored in 90 s | Slow repair once; then health checks that overload delayed or refused. It passed at `1c49b17` with 60 acknowledgements/s |
| `dea2592` | `workers.pruning` | 22 | The workers' caches |
| `dea2592` | `import` | The check raised `KeyError` | An import's seal had moved by one record |
| `dea2592` to `af71652` | Various | 30 had no evidence | No compact version under the old policy |
| `ac52c51` | `future_clock`, `erasure`, `import` | Early erasure and a reset data cap; a failed export; 24 | Three bugs |
| `dea2592` | `failover`, 6 of 8 runs on separate virtual machines | 12 in five runs with 5 to 50% steal; a stall of 2.55 s in one without | Starvation. The stall was not explained, and has not recurred on an idle machine |
| `bd758e9`, `af71652` | `failover`, 5 of 6 runs there | 12: 1.6 to 90% of uploads; stalls of up to 7.3 s | The connection queue, and steal. After its fix, at most 8% timed out |
| `2e1151a` | `processes`, `future_clock` | 18 | The check did not know the name `fedpace-2` |
| `7176e7f` | `future_clock.embedded` | 28 | Downtime counted as the validators' silence |
| `fa142a2` | `network_and_power` | 12: 2.6% of check-ins timed out, in the load's first 10 s | Three runs shared four cores |
| `624d7f2`, `c5b126f` | `erasure`, seed 3 | 32: expired payloads in an open file, then in the spool | The scenario had not compressed these two documented delays |
| Frozen | `erasure`, seed 1 | A version was not downloadable | The harness asked for it at the age of 49 s or more, against 40 s |
| Frozen | `erasure`, seed 1 | 32 had no evidence | Every payload had expired before the only search. A second search now ends the load |

### Still open

- **An expired payload stayed in the archive, which is fixed in part** (`erasure`, seed 3, final source; guarantee 32). Its object was written 45 s after the acknowledgement, with an age of 40 s, and all nodes were killed 2 s later. It was still there after 153 s. From the code: an archiver does not know that its seal has been erased, so its write can follow the eraser's pass. The eraser repeated the previous pass once, but kept that in memory. It now derives it from the ledger. An upload that hangs for more than two passes can still remain, and the repeat runs only when another seal expires. From reading, and untested: after `import --allow-missing`, a recently erased seal that lacks both spans and records would block erasure in the archive.
- **An export that erasure overtakes fails** with a message that says so (`erasure`, seed 1, final source). On a slow machine, the scenario's age of 40 s does not always outlast the export.
- **`failover` exceeds check 12's 1% on machines with 10% steal or more.** Its clients wait 1 s, and reconnect with P-384. Whether the nodes or the recorders are the limit was not established.
