# The fault harness

## Problem

The guarantees are about what clients observe while nodes fail. Unit tests share the code's assumptions, so the harness was written from the guarantees, the wire protocol and the CLI. The implementation was read to diagnose findings, and otherwise only for names of settings, encodings and failpoints.

## Design choices

| Question | Options | Choice |
|---|---|---|
| Partitions on one machine | `tc` filters and `iptables` need kernel modules that not every machine has. A proxy cannot sit between etcd members without changing their addresses | One network namespace per node, routed through the scenario's own. `ip rule ... blackhole` drops silently and in one direction |
| Power loss on one machine | SIGKILL keeps the page cache | A loop-mounted ext4 per node, `EXT4_IOC_SHUTDOWN` without a log flush, then a remount |
| Slow disk | cgroup limits would change the host | `fsfreeze` for 0.2 to 2 s, repeatedly. Separate machines had a real cap of 20 operations/s |
| A disk that is slow for reads too | `fsfreeze` blocks only writes | The wrapper serializes the server's reads and fsyncs with a delay |
| Failpoints | An environment variable arms one at start, but a restarted node is rarely the publisher | A wrapper arms them live through a file, for SIGKILL or SIGSTOP. A pause exactly between checkpoint and commit is what the sequences need |
| Clock jumps | `libfaketime` is one more program, and does not reach Go | Patch Python's clock locally; set the real clock on separate machines |
| "Other inputs equal" in guarantee 9 | Random payloads differ in norm | Every value is plus or minus one magnitude, and a tenth of the sessions are new devices without a history |
| Is an update really in the model once? | `verify` runs the product's own code | Payloads are a function of a seed, so the check recomputes FedBuff's steps itself |

## Can it fail?

Each check fails on doctored histories (over 100 in all) and on an empty one. Writing those found one lenient check: the truth of `too_stale` used the next version's bound, and so accepted a refusal that came before the bound was lowered.

Seven mutations of the product were also run:

| Mutation | Result |
|---|---|
| No read barrier in check-in and receipts | 1,325 violations of guarantee 10, 264 of 12 and 21 of 3 in 120 s |
| No fsync, buffered writes | Detected at the first power loss: lost data, and 3,003 updates past the deadline |
| No fsync, `O_DIRECT` writes | **Not detected.** The data is already on the block device, and the ledger's own fsync probably commits the ext4 journal for both. Only a device with a volatile cache would show it |
| A retired key still works for gateways | 113 violations of guarantee 23 in 60 s |
| The hook's loss is compared with the last offered one, not the best | 22 violations of guarantee 24 in the same run |
| The Python client never leaves a silent node | 45 violations of guarantee 26, and of no other |
| A seal counts as archived while the archive is missing | Guarantee 27, and a failed export |

A second reading, against every page of the documentation, found promises without a check and checks that could not fail:

| Gap | Change |
|---|---|
| A run passed if every operator command failed, or if a confirmed rollback, pause or policy change had no effect | Guarantee 18 |
| No token was revoked and no key rotated under faults, and no log was searched for secrets | Guarantee 19, and a search of the logs |
| Nothing showed that an upload had ever resumed | Guarantee 20 |
| Devices downloaded only the newest training weights, so a run passed with an unused archive | Downloads of old and of inference weights; guarantee 21 |
| `pruning` did not check that acknowledged updates keep their receipts, or that anything was pruned | Guarantee 22 |
| On separate machines with default settings, the deadline was 3,615 s unless an option lowered it: longer than any run | Such a recording is refused |
| `rate_limited` always counted as true | It needs that many recorded requests |

A third reading added these:

| Gap | Change |
|---|---|
| No key was retired | Guarantee 23. Devices reload their tokens, and a probe tries every earlier key |
| No history had an evaluation hook | Guarantee 24. The hook's loss is a function of the weights' digest, so the check recomputes every decision |
| No import was followed by load and faults | Guarantee 25. The import is a fault within one history, so every other check spans it |
| A false report of a corrupt copy passed | It is a violation on any node without a corrupted file, a power loss or a full disk. The last two can tear a write: a full disk gave one such report on separate machines |
| A rejoin discards a member's disk, so etcd never started from damaged files | `corrupt_etcd_at_cold_start`. 31 in a row passed. Random bytes almost never keep the checksums valid; `tests/log/etcd/test_divergence.py` has that case |
| "Saturated cores" could not be reproduced | `--busy-loops` |

A fourth added these:

| Gap | Change |
|---|---|
| Every load was below the nodes' capacity, so only a benchmark met the missed deadline under overload | `overload`. Three nodes on one core keep it independent of the machine's speed, and its data at 20 GB. It fails if over half of the offered sessions are acknowledged |
| No outage or change of the archive | Guarantee 27. The outage lists every node but excuses none |
| No voter moved | `moved_voters`. The others are not restarted on purpose, so they must follow the ledger |
| The recorder has its own HTTP client, so the shipped one's retries had no history | Guarantee 26. A call is one history line, whatever its attempts, so every check applies to what the application sees |

Still without a history under faults: an import on separate machines or from an embedded node, a recovery that loses updates, and the C client. Its example firmware trains its own payloads, which the checks cannot regenerate; `make test-all` runs it through kills and the loss of a node.

`d1e8565` stopped delaying `pwrite` in `slow_disks`. A review found the new form stricter where it matters, since the node keeps its heartbeats and so its role. It is more lenient in one way: a write costs one delay instead of two. A run that also delayed `pwrite` outside the event loop passed with gaps of at most 2.0 s. The form that is known to detect the original stall was kept.

## Bugs found in the product

No run lost, duplicated or changed an acknowledged update. The findings were about liveness, memory and diagnostics.

| Finding | Cause | Fix |
|---|---|---|
| At 400 uploads/s over TLS, a node answered neither devices nor peers for 30 to 60 s after a pause or partition, and sometimes without one. Acknowledgements at healthy nodes stalled for up to 18 s | Handshakes were served oldest first, at 3.3 ms each. Clients timed out and reconnected, so the node did only handshakes for clients that had left (1,356 to 2,136 sockets in `CLOSE_WAIT`), and peers waited in the same queue | `83cb843`: newest first, closed connections skipped, a bound per listener. The worst stall of the small model fell from 15 s to 1.1 s |
| Resident memory grew from 110 MB to 360-420 MB over 62,000 versions | It rose at each seal and never fell: a seal of 8 MiB of tiny versions makes many objects, and the allocator kept their pages | `e18ecf5`: seal every 1,000 versions at most, and trim the heap |
| After an empty disk, a node with tens of thousands of 1 KB updates was not restored within 90 s on a busy machine, in 5 runs | One fetch and one fsync per extent, four at a time | `01e3cd7`: neighbouring extents are read and repaired together |
| `fedpace export` of 25,000 small updates took each node to 600 threads, 4,000 descriptors and 680 MB, and made another node take over publication | One unbounded read per extent, each on its own peer connection | `3d1c3d4`: bounded reads per source |
| An intact embedded node reported `data_lost` forever after its directory was copied | A hole counted as never written, but a sparse copy turns written zeros into holes | A hole is verified by its checksum |
| `under_replicated` flapped without a fault | Queued checks counted as missing copies, and a saturated disk queue dropped third copies | Count only verified absences; more concurrent fsyncs |
| A traceback on SIGTERM under load | A peer's write arrived after the executor had shut down | Refused as unavailable |
| A deposed publisher logged `policy state is lost` as an error | It read a state that a newer version had superseded | `3be36ad` |
| A history failed `verify` at version 1 under a commit made minutes later | The ledger logged the policy's name with empty options, and a default had changed | `c31c283`: every option is logged. A change of the policy's code still needs the stored-export test |
| `fedpace export` ended when its node was paused or cut off | One attempt's idle timeout of 30 s exceeded the deadline of 20 s, so no other node was tried | `c31c283` |
| "0 of 2 copies were stored" beside two that were, and uvloop tracebacks for reset connections | A stale count at the timeout; uvloop's own report | `e1f67d4` |
| With the publisher's disk at 20 operations/s, no version appeared for 17.4 s, and 318 updates missed the deadline of 16 s (guarantees 5 and 16; separate machines, `43039aa`) | The publisher's own share of the sums had no timeout, and a standby waited 30 s for a publisher that answered heartbeats | `711e09e`, `09e2676`: the share times out, and takeover comes after 8 s. The longest gap fell to 7.2 s |
| After a power loss three minutes after the installation, no node started: `node.toml` was empty | Nothing had fsynced the copied directory | `serve` fsyncs it, and the guide uses `rsync --fsync` |
| `fedpace resume` took 64 s while other commands took 1.5 s | An administration request waited 60 s on one stalled connection. Why it stalled was not established | `b2e3d0c`: 10 s. No command failed in the final runs |
| `fedpace pause` succeeded with updates still pending; found by reading | It returned at its deadline | It fails |
| 126 reports of a corrupt copy on a slow but intact disk | Probably a file deleted between the check for holes and the read | `e0f7e2c`, and `90cb709` for a file that is deleted and rewritten |
| The deployment guide used `rsync` and `fedpace` without installing them on every machine | Found by following it on three new machines | The guide now installs both |
| `import --keep-version` could lower the offered inference version; found by reading | A paused cluster still commits the evaluation of its last version, possibly after the export | `b750573`: such an export is refused |
| On saturated cores, gaps of 17.1 and 17.8 s without any fault (guarantee 16; `pruning`, 8 busy loops per core) | Standbys whose own event loop lagged took the role from the one node that could publish | `7c35ffb`; see [publisher-takeover.md](publisher-takeover.md) |
| For 270 s after the load had ended, none of 5,500 late retries got an answer within its 3 s (guarantee 15; 8 busy loops per core) | All lookups in sealed history shared the node, also those whose client had left | `b9bd60d`; see [seal-pages.md](seal-pages.md#a-burst-of-late-retries) |
| etcd's database grew from 3.4 to 7.5 MB in `long_history` (guarantee 17) | The file keeps the size of the longest interval between two seals | `cc92bc0`; see [etcd-size.md](etcd-size.md) |

A replaced node that missed the harness's 90 s, and a walk of over 90 s after 100,000 versions, led to the changes in [restoring-a-node.md](restoring-a-node.md). The limit was left as it is. Data directories that `43039aa` wrote, with 70 seals each, were opened by `36ddc28` and then lost disks under load: without retention, with an archive, and with pruning. That gave 27 faults, 17,203 acknowledged updates and no violation.

## Overload

Before the [current backpressure](overload.md), each run of `overload` below ended after its first kill, because the restarted node was not restored within 90 s. The table omits that violation. No run lost or changed an acknowledged update.

| Source | Seed | Acknowledged | Violations | Scenario |
|---|---|---|---|---|
| `94cfc0f`, no backpressure | 1 | 25,357 | 2,077 of guarantee 5 | Status timeout of 2 s |
| `a54a676` | 1 | 29,141 | 0 | 10 s for the status and `/ready` |
| `a54a676` | 2 | 25,796 | 0 | As committed |
| `e1c9ff7` | 2 | 16,132 | 560 of 5, 2 of 16 | As committed |
| `e1c9ff7` | 1 | 19,544 | 123 of 5, 1,088 of 15 | As committed |

- Without backpressure, a step of one update took 9.9 s. The cause is the event loop's latency, not the step's size.
- The restarted node repaired 74 extents in 90 s in the second run. Ingest starves repair.
- In the last run, about 1,100 Python clients kept the nodes saturated for 90 s after the load had ended, and steps of 10 updates took 14 s. Most calls had 16 to 22 retries. The nodes recovered once the calls were cancelled. The likely cause is that a client leaves a node whose `/ready` takes 2 s, while the node still does the abandoned work. That was not confirmed.
- The harness's 2 s for a status request was stricter than any promise, so this scenario uses the administration client's 10 s. A review kept `/ready` at the clients' 2 s, and added a minimum rate, because backpressure alone satisfied the test for overload.

The first `full_disk_cold_start` passed without the reserve too: a start frees the spool and etcd's preallocated WAL file, which was enough. The scenario now removes both beforehand, and requires the full node to become ready. It fails with a reserve of 0 bytes and passes with the real one (one round each), but does not reproduce the permanent stall. It also showed that a node needed over 60 s to finish its repairs after a full disk had been freed, which `5aa9ef2` addresses.

`small_fleet` once had no evidence for guarantee 9, which needs a FedBuff version or two comparable first updates. Three devices and a random choice of policy can yield neither. Runs now produce the evidence for guarantees 4, 9, 13, 14, 20, 21 and 27 on purpose. The recorders then had to start their load together, because under overload one kept another from finishing those sessions.

## Earlier results

At `dd3ab88`, before guarantees 18 to 22 had checks: 1,779 faults and 1,952,597 acknowledged updates without a violation, 108 and 275,947 of them on separate machines. The slow publisher was already in that code. At `df9c76b`, `long_history` on tmpfs reached 104,400 versions, with 2.9 to 3.6% growth of memory, 4.0 MB in etcd and a restart in 2.2 s.

At `f7f74b6`: 63 faults on separate machines and 495 on single ones without a violation, but `long_history` and a saturated `slow_disks` each failed a check. At `3189461`: 63 faults and 412,584 acknowledged updates on separate machines, with one violation that was the fault log's (see below).

## A rollback that depended on the archive

In one `archive` run (seed 640), a rollback was committed during an archive outage, and a disk was erased at the same moment. The record referred to the restored version's own extent, which the other nodes had deleted after archiving it. No node could read the parent of the next version, so nothing was published for 90 s, until the archive returned (guarantees 5, 16 and 27). A rollback now stores the weights again before its record, as a publication does. The copy has its own kind of file: a review showed that a publication could close a `model` file, and garbage collection delete it, before the rollback's record was committed. Keeping every archived model on the nodes would also work, but defeats the archive.

In one `embedded_disk` run, a power loss came a second after a full disk had been freed, while uploads were paused. The node then refused every upload as `disk_full`. The harness had not synchronized the deletion of its filler file, which probably returned. It now does.

## Still open

No limit was changed.

- **The deadline** is missed beside 16 busy loops per core; see [publisher-takeover.md](publisher-takeover.md#where-it-still-fails).
- **No check covers the output of `pause`, `status` or `node wait`.** `pause` trusted a node without a quorum, which was noticed only in a run's log. On separate machines, `node wait` twice did not return within 12 s while the archive hung, with 1 or 2 missing copies per node. Three local attempts did not reproduce that.
- **`overload`** passes on idle cores, but its repair exceeded 90 s on shared ones; see [overload.md](overload.md#starting-requests-in-idle-time).

## Faults of the harness itself

| Symptom | Cause | Change |
|---|---|---|
| Guarantee 8 failed by a factor of 1.0 to 2.6, in the versions inspected beside one update 2^19 times larger than the rest | The tolerance ignored that each term is rounded to 24 bits of the largest | That rounding is now in the tolerance, which grew by 12% for ordinary versions. The limit is documented |
| "Version not downloadable" after 327 steps | One device made 1,000 requests in 5 s, and got 429 | One device per version |
| Two nodes exited with "address in use" | Parallel installations chose the same free port | A network namespace per scenario |
| Throughput collapsed at the recorder | A timeout closed all its idle connections, and a client handshake cost 4 to 6 ms | Only a reset closes them. The first guess was that this explained the whole stall; with an idle recorder the server still stalled |
| The next fault waited 20 to 45 s | It waited for `missing_count` to be 0, which under load it rarely was | It waits for `is_repairing` |
| On contended cores, TLS scenarios acknowledged 20 to 30 times fewer updates | The recorder's own P-384 handshakes | It offers P-256, except in `failover` and on separate machines, which keep the costlier default that found the stall |
| `data_lost` was once absent right after `verify` had failed | The test read the status once, but a background job sets that code | It waits for the code |
| On contended cores, `failover` acknowledged 509 updates in a minute, with stalls of 15 s | Each of two recorder processes had up to 460 sessions to reconnect within a 1 s timeout, at 4 ms each | Six processes with the same total load, timeout and curve. It then passed on the same cores |
| The time limit ended `five_nodes` during its export | Receipts and the export took over 40% of the load's duration, and 30% plus 40 s was reserved | 80% plus 40 s. |
| `slow_disks` passed on the commit whose stall it was written for | It also delayed the spool's buffered writes, which run on the event loop. Heartbeats failed, and a standby took over | Only reads and fsyncs are delayed. It then showed gaps of 16.1 and 19.6 s on that commit |
| A fault meant for the publisher hit another node | The status had timed out, and the fallback was the first node | It waits for a status |
| One `disk_full` refusal counted as false on separate machines | It ended 3.8 ms before the fault's logged start, on a node whose clock was at least 74 ms ahead of the recorder's | The injector logs the start 0.5 s before it acts. The check is unchanged |
| Check 21 raised `KeyError` after an import | An import's seal has no record | The check derives that seal from the `restore` record |
| One history of 186,000 updates on separate machines could not be checked | The next faults were started during its export | It is not counted |

## Stricter checks for 0.2.0

A code review found checks that a broken system could pass.

| Gap | Options | Choice |
|---|---|---|
| The deadline took the longest interval between outages, so an outage of 1 ms every 4 s removed all five violations of a test history | | Checks 5, 16 and 24 sum the intervals |
| Check 9 could pass on FedBuff's versions alone | Require evidence of every policy that appears: a policy that the operator sets for two seconds may have none | The initial policy and FedBuff. Before the load, new devices upload on two base versions until one version applies both with a weight above 0 |
| Check 12 accepted any number of `unavailable` and `overloaded` | A minimum success rate over the run depends on the share of time under faults. One rate over all requests lets the final receipts hide failed uploads | At most 1% of each kind of request, outside each fault, its node's recovery and 2 s. Timeouts count too. On idle cores the share was 0 |
| One power loss excused all of a node's corruption reports | Dating each extent from the ledger misses repairs, and pruned history | A fault lists the files that it damaged, or that were written from 2 s before it |
| CI had a deadline margin of 120 s | The real margin beside seven other test processes; a fixed scenario; rotation by date, which a rerun would not repeat | The real margin everywhere. After the tests, one scenario runs alone; the commit's hash selects it and its seed |
| `make fault-test` fitted 15 minutes by shortening and skipping scenarios, and lacked `unusable_voters` and `overload` | | Each scenario has its own duration, by default the 75 s that it had with four jobs. `unusable_voters` runs as four parts. `failover` and `overload` run last, on cores of their own |
| The etcd fuzzer was not in the repository | | Rewritten from its description, so its seeds are new |

The first version of check 12 also counted timeouts after the load, and failed in four runs on slow machines, with 1.3 to 5.5% of the final receipt queries. The recorder sends those in a closed loop of 64 per process, and lookups in sealed history serve the newest request first, so some starve by design and succeed when repeated. Timeouts now count only during the load, and refusals always.

Workers, the sum process and the hook must see the injected clock, disk and failpoints. A wrapper around `fedpace serve` reaches forked children but not spawned ones, so the injection is a `sitecustomize` module. With the spool's writes in a thread, `slow_disks` delays writes again.

| New check | How it avoids the product's own code |
|---|---|
| 28, the gate | A device's losses are a function of the candidate's digest: half of the candidates are better, a quarter worse, an eighth non-finite, and an eighth better overall but worse for one cohort. A fifth of the reports are followed by a false one, repeated or uninvited |
| 30, compact weights | The recorder rounds each float32 download itself, and compares digests |
| 31, the data cap | The allowance is recomputed from the documented shares and the recorder's clock |
| 32, erasure | The files of every node and of the archive are searched for 500 regenerated payloads |
| 19, with a paused worker | Sixteen connections download a cached version. One worker is paused, the token is revoked, and the same connections ask again before it resumes |

Check 30 lacked evidence in many runs: the old default policy took such large steps from a zero model that no version was compact, and one outlier under FedBuff has the same effect. The updates before the load are now 16 times larger, and the recorder downloads their version.

### Bugs found

| Finding | Cause | Fix |
|---|---|---|
| One of three nodes started with its clock 400 days ahead. `erase_after_days=30` then erased history that was seconds old, and every data cap was reset | Ledger time followed the fastest clock. That was harmless while only the policy read it | A starting node takes the median of the voters' clocks, and erasure counts at most a day of any jump |
| An embedded node served an unvalidated version after such a start, in 1 of 12 | The downtime counted towards `validator_timeout_seconds` | At most a twentieth of the timeout counts between two versions |
| With a hook and validation, a version 7% above the best loss was served, against a limit of 5% | Each candidate carried the best loss at the time of its own score | The hook compares with the latest version that awaits the gate |
| No download of 200 pruned versions was refused | The workers' caches had only a size limit | Pruning clears them |
| `fedpace export` reported a lost snapshot | Erasure had deleted the seal at which it started | Export and `verify` follow pruning |
| Under overload, no node answered `/ready` or a status request for 90 s | They were refused with the devices' connections | They skip the queue |
| In `failover`, up to 66% of the uploads timed out long after a fault, against at most 4% before the connection queue | Probably handshakes for clients that left before their answer | Fewer connections start while a worker lags |

The seeded `jump_clock` fault had passed with the first two bugs: it needs a forward jump, a restart and a setting that depends on time, together. `future_clock` does that every time.

## The scenarios in release 0.4.0

Nodes have two workers. Devices with and without each feature are mixed. In most scenarios an operator concurrently rolls back, pauses, changes the bound and the policy, revokes tokens and rotates the key.

| Scenario | Faults |
|---|---|
| `embedded`, `processes`, `no_workers` | SIGKILL of one, two or all nodes, or of etcd alone; SIGTERM; pauses; clock jumps |
| `workers` | One worker is killed, crashes during an upload, or is paused, also during a revocation and pruning |
| `failpoints`, `start_gate` | A crash or pause at each step of upload, publication, sealing, archiving and etcd's start |
| `pin` | A full restart and a lost disk while a rollback's version is pinned |
| `channels` | Promotions, aborts and changes of labels, while nodes are killed and paused |
| `certificates` | Renewal without a restart, then the old certificates' expiry and a crash of each node |
| `every_failpoint` | A crash at every one of those steps, however long that takes. A test fails if no default scenario requires a failpoint |
| `lost_disks` | Empty and old disks, and corrupt data and etcd files |
| `node_wait` | Every disk is lost in turn, as soon as `fedpace node wait` succeeds |
| `failed_writes`\* | Writes and fsyncs fail, with or without a restart, and a power loss follows. It needs 6 GB of memory |
| `full_log_disk` | No node can write its log, also during a failover |
| `firewalls`\* | One port of one node is blocked in one direction; the first voter cannot reach etcd while another stalls |
| `lost_validations` | Crashes lose validation requests, with the default `report_timeout_seconds` |
| `network_and_power`\*, `embedded_disk`\* | Symmetric, one-way and single-link partitions; power loss of one or all nodes; full and slow disks |
| `slow_disks` | A disk does 20 operations/s, or hangs, for longer than the deadline |
| `unusable_voters`\* | One voter is far behind or removed, while another's etcd database or disk is unusable |
| `voters`\*† | Nine nodes lose six voters in turn; restarts beside a dead voter; former voters return together with old disks; a flapping link |
| `sites`\*†, `successive_losses`† | One of two or three domains is destroyed, also 80 ms from the others; seven nodes lose three in turn |
| `slow_nodes`† | The publisher or etcd's leader gets 300 ms fsyncs, or a tenth of the CPU time; all nodes are slow. It needs `strace` |
| `membership`, `moved_voters` | Rolling restarts; adding, removing, replacing and moving a node |
| `archive` | The archive disappears, or is replaced, while nodes restart and disks are lost |
| `full_size`, `five_nodes`, `twelve_nodes`†, `small_fleet` | Process and disk faults with 200 KB updates, more nodes, or three devices |
| `pruning`, `erasure`, `data_cap`, `evaluation` | The same with that setting |
| `future_clock` | A node starts with its clock over a year ahead |
| `import` | The cluster is moved by `export` and `import`, or recovered from one voter's disk |
| `client_library`\* | Process faults, partitions and a full disk, with 70% of the sessions in the Python client |
| `memory` | None while versions accumulate, then restarts |
| `failover`\*† | One node is killed, paused or cut off at 400 uploads/s |
| `overload`† | Three nodes share one core, 3,000 sessions/s offer 200 KB updates, and the publisher is killed. It needs 25 GB of disk |
| `long_history`, `old_disk_hard_case`, `full_disk_cold_start`\* | Only when named: 100,000 versions; a quorum of outdated disks, 20 times; a cold start with two full disks |

\* Needs root, iproute2 and loop devices. † Needs four to eight idle cores. A scenario that lacks either is skipped and listed.

For an installation on other machines, `python -m tests.faults.external --help` shows how to record a history while you inject the faults, and how to check it.
