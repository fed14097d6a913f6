# Release 0.4.0 on separate machines

## The questions

On one machine, the nodes share a kernel, a page cache, a clock and the clients' cores, and their links have no delay. That leaves two questions.

1. With three sites 80 ms apart, does every acknowledged payload survive power losses, partitions, clock jumps, a destroyed machine and a destroyed site? How long do uploads take, and how long do acknowledgements pause? Two nodes per site are the fewest with which a site could hold two copies of a payload, so this needs six nodes and a recorder.
2. Does a burst of 15,000 uploads of 50,000 values, each on a new TLS connection, lose nothing and leave the served loss within 5% when the publisher is killed in it? This needs three nodes, and a load machine whose cores they do not share.

All runs used `5343e0b`, TLS and the default policy, on virtual machines (AMD EPYC) whose traffic passes tunnels that use their cores. Speeds vary between runs, and by up to a factor of 2 between machines.

## Three sites

Six nodes of three cores ran in the domains a, b, c, a, b, c, with round trips of 80 ms between sites. `tests.faults.external` recorded 200 sessions/s for 20 minutes from a seventh machine without added delay. The model had 256 values, `max_staleness` was 20, and a version was due every second. No operator ran.

**One run: 15 faults, 202,551 acknowledged updates, no violation** of guarantees 1 to 16, 20, 26, 28 to 30, 33 and 34. The recorder's machine replayed all 1,177 versions from the export. No log had a traceback, a secret or a report of corruption.

| Fault | Longest time without any acknowledgement | Without a version |
|---|---|---|
| Power loss of each site, 12 s | 0.1, 1.2, 1.9 s | 2.2 s |
| Power loss of all nodes, started after 3 s | 12.4 s | 13.4 s |
| Each site cut off, 20 s | 0.1, 0.1, 1.1 s | 3.2 s |
| Each site cut off one way, 20 s | 0.1, 2.0, 0.2 s | 2.9 s |
| One link between sites cut, twice | 0.1 s | 2.2 s |
| Clocks of the sites at +400 days, -1 hour and +1 hour, and back | 0.2 s | 1.4 s |
| A node that is no voter destroyed, and 103 s later the publisher's site | 0.8 s | 3.2 s |

The median upload took 330 ms, and the p99 826 ms. Before the faults, the medians were 223 to 228 ms in the publisher's site and 425 to 566 ms in the others, or five to seven round trips. Where they go was not measured.

The disks were searched for every acknowledged payload. Within 50 s of the node's loss, all 91,701 were on at least three nodes. After the site's loss, status showed the end of the rebuild within about a minute, and a later search found all 144,271 on the three remaining nodes. The lost machines then returned with empty disks, and served within 12 s.

Two reports were wrong:

- **`under_replicated` did not end.** For over eight minutes, 16,384 bytes had "2 reachable copies". They were four all-zero models, which are holes in one rebuilt file. Repair accepts a hole that has the right checksum, but the count takes every hole for missing. The first guess, files of a publication that a partition had aborted, was wrong.
- **When the empty nodes returned,** 30 MB had "1 reachable copy" and 62 MB were "in only one failure domain", although the three survivors had everything. From the code, the count asks only current and recorded holders.

The checks can fail. Removing one update from this export broke 1, 2, 5, 9 and 33. In a short local history, a doubled update, a lost payload and an older version each broke two or three checks.

## The outage and its burst

Three nodes of four cores served 50,000 values with int8 uploads, and a machine of eight cores ran `benchmarks.remote_outage`: 20,500 devices of the Python client, of which a region of 15,500 had its own optimum. The publisher was killed during the burst and stayed down. Whether it was also etcd's leader was not recorded.

| Run | Kill after | Acknowledged, all applied | Peak loss over its earlier minimum: served, training | Burst p50, p99 | Replay |
|---|---|---|---|---|---|
| 1 | 4 s, before any acknowledgement | 163,500 | 1.0, 7.4 | 49, 58.5 s | 788 versions |
| 2 | 24 s, after 2,000 were applied | 217,500 | 1.0, 4.5 | 41, 50.2 s | Stopped for time; receipts only |

In run 1 the served version never changed after the outage began. In run 2 two better ones were served after the return. With `validation.absence_timeout_seconds=0`, a local run of 400 devices raised the served loss by 44%, and the check failed as it should.

**These latencies are the load machine's.** In run 2 it had at most 2% idle time and up to 39% steal through most of the burst, while the nodes were mostly over half idle, and its clients retried 129,000 times in the whole run. So the lighter `benchmarks load-burst` sent 15,000 uploads twice, with the publisher killed after 3 and 7 s. The p99 was **12.9 and 13.4 s**, against the target of 6 s on machines of eight cores. All 30,000 were applied and replayed. In the first, the load machine was saturated for 8 s, and the survivors for about 4 s. An earlier attempt sent nothing, because of a wrong option.

## Not covered

Guarantees 17 to 19, 21 to 25, 27, 31, 32 and 35; two failure domains; the upgrade; certificate renewal; and full, slow, old or corrupt disks.

## Second round: voters, slow nodes and the default policy

Local scenarios kill processes but keep their page cache, slow a disk only by delaying system calls, and let 1,000 device processes compete with the nodes for cores. That leaves three questions.

1. Are voters replaced within 90 s, with no loss and no second cluster, when machines in three sites lose power and their unsynced writes, also in the middle of a change? Three successive losses need six nodes and a recorder.
2. If the block device of etcd's leader or of the publisher is capped, does the others' p99 return to twice its usual value within 10 s? This needs three nodes with their own disks, and a recorder.
3. Does `fedpace-4` lower the served loss with 1,000 device processes while a node dies, and does another machine replay it bit for bit? This needs three nodes and a load machine.

The machines were like those above, with 2 to 13% steal time on the recorders. Each row below is one run. Every history has final receipts, an export, and a replay on the recorder's machine. No node's log had a traceback, a secret or a report of corruption.

### Voters

Six nodes ran in the domains a, b, c, a, b, c, 80 ms apart, under 120 sessions/s. An operator promoted, aborted and relabelled throughout, and never touched the voters. `tests.faults.external` has no option for releases, pins, or guarantees 34, 36 and 37, so a wrapper added the suite's own operators and checks. It excused an outage only from a deliberate loss of the quorum until two nodes served.

| Run | Faults | Acknowledged | Versions replayed | Violations |
|---|---|---|---|---|
| 1, `d51f50b` | 19 | 97,870 | 982 | Guarantee 12 |
| 2, `af5fa81d` | 7 | 45,531 | 441 | Guarantee 26 |

Neither lost an update or formed a second cluster. Guarantees 1 to 11, 13, 15, 16, 20, 29, 30, 37 and 38 held in both, 14 and 34 in the first, and 36 in the second. After six losses, all 51,169 payloads were on the disks of the three remaining nodes.

| Fault | Result |
|---|---|
| Three voters lose power in turn, twice (run 1). One loss was silent | Three voters again after 47 to 53 s |
| The same, all silent (run 2) | 56 to 60 s |
| One of two voters gets SIGTERM 3 s after the third died; later one loses power | A cold start without the dead voter, and service after 17 and 11 s |
| A voter's site is cut off for 70 s | The vote moved after 49 s, and returned to that site 50 s after the healing |
| Three former voters return together, all with old disks; later three with empty ones | Ready after 12 and 7 s |
| Three former voters return, one with an old disk, and reach only each other for 40 s | None became ready until the healing, and all within 6 s of it |
| Every node loses power as soon as a roster with a new learner, or without the dead voter, is stored. The dead voter stays off. Three times | Service after 14 to 15 s; three voters 70 to 75 s after the first loss |
| Every node loses power 6.7 s after a voter, and all return | Service after 14 s |

Several losses came before `under_replicated` had ended, which is outside the manual's limit of one at a time. The disks still had their data then.

**Guarantee 12: a rebuild delays downloads of old versions.** The three empty nodes were ready while they still rebuilt about 8,000 extents each, for minutes. In the first minute, 14 of 108 downloads of old versions from them exceeded the timeout of 3 s, and none of 116 from the others. Outside the faults, 10 of 722 inference downloads failed, against a limit of 1%. The likely cause, from the code only: repair and requests queue on one semaphore per source, and a queued read is not hedged.

**Guarantee 26: the client's failover time doubles at each dead node.** With three silent nodes that were adjacent in the list of URLs, 42 check-ins took 16 to 30 s, against a deadline of 16 s. The client waits and then probes for `failover_seconds`, and doubles that at each change of node: 4 + 8 + 16 s. Run 1 missed it because all but one of its dead hosts refused connections.

A promoted spare also fails `/ready` for 3 to 5 s, and the voter that was demoted after the site's return for 14 s. Both kept acknowledging uploads.

### Slow disks

Three nodes served 200 sessions/s (`d51f50b`), and one block device at a time was capped for 40 to 45 s. Guarantee 36 held each time. All 80,159 acknowledged updates were resolved, and 446 versions replayed. The check of 26 failed for lack of evidence, because no upload of the client needed a retry.

| Capped node | Operations/s | The others' p99 before, ms | From 10 s on, ms |
|---|---|---|---|
| Publisher | 20 | 219 | 193 |
| etcd's leader | 100 | 260 | 176 |
| Both | 400 | 160 | 193 |
| Both | 20 | 162 | 264 |
| Both; it was never reported as slow | 1,500 | 198 | 151 |
| A voter in run 2 above, for 30 s | 100 | 637 | 690 |

On the three nodes, the p99 peaked at up to 0.9 s, for about 2 s. At 20 and 100 operations/s, status also reported `node_down`, and the member went through the start gate, so it did not keep voting as the runbook said. Without any cap, `node_slow` appeared three times for some seconds on busy machines.

### Operator's commands

Two installations of three nodes had a power loss of one node, of all, and of another, at 50 sessions/s (`d51f50b`).

- With rollbacks, pauses, changes of the bound and the policy, revocations and key rotations, there was no violation in 8,010 updates. The audit listed all 40 confirmed commands that changed something, and not the two that set a setting to its current value.
- With two pins, no other version was served during either. **The check of 35 still failed,** because no trained version was served afterwards. The second pin ended with the load. In the 49 s after the first, the gate finished no trial, with only 1.5 validating sessions per second. So this run does not show that `unpin` resumes serving.

### The default policy

Three nodes of four cores served `fedpace fleet` on a machine of eight cores and 32 GiB, which also replayed the history. Woodmere used the manual's settings, with 40 jobs/s at time scale 20, for 1.5 fleet hours.

| Scenario, policy, commit | Processes | Power loss | Acknowledged | Honest updates refused | Served loss, from 0.536 | Replay |
|---|---|---|---|---|---|---|
| Demo at time scale 45, `fedpace-4`, `d51f50b` | 1,000 | Publisher | 6,123 | 5 | 0.0052 | 593 versions |
| Woodmere with 120,000 devices, the same | 1,000 | One node | Failed; 7,879 applied | 0 | | 118 |
| With 20,000 devices, the same | 1,000 | Publisher | 8,750 | 250 | 0.047 | 172 |
| `fedpace-4`, `af5fa81d` | 1,000 | One node | 9,181 | 47 | 0.045 | 176 |
| `fedpace-4`, `af5fa81d` | 16 | None | 10,398 | 0 | 0.029 | Not run |
| `fedpace-3`, `af5fa81d`, on three-core nodes, twice | 16 | None | 10,241 and 10,320 | 0 | 0.021 and 0.031 | Not run |
| `fedpace-3`, `af5fa81d`, stopped at 1:25 | 1,000 | None | 9,383 | 0 | 0.026 | Not run |

In the three completed runs with a power loss, every acknowledged update was applied, and none was lost or altered.

**Under `fedpace-4`, honest devices diverged** in the first 50 versions. Their updates were refused as `non_finite` or `norm_too_large`, and `abnormal_updates` named over 100 of them. The first control changed the policy and the process count together, and the first guess, an overshoot in any such fleet, was wrong. The policy's author then found the cause in the simulator: the minute in which 1,000 processes start counted as the age of version 0. The fix came after these runs, and was not checked on real processes.

**The run with 120,000 devices exhausted the load machine.** Its cores were saturated, a process grew from about 20 to 78 MiB, and the kernel killed processes. The command had not refused the fleet, and printed 1,415 tracebacks, mostly from uvloop's TLS code, before its error. With 20,000 devices, they still ran up to 18 s late, and about 60 tracebacks were printed.

### Not covered in this round

Two failure domains, a lost disk of a current voter, clock jumps, an upgrade from 0.3.0, signed models in the C client, and everything after `af5fa81d`.

## Third round: channels, the burst and the whole outage

The local scenarios of checks 38 to 44 have no delay between nodes, and their nodes share the clients' cores. That leaves four questions.

1. Do channels, exclusion, the audit, signatures and metrics hold in three sites through power losses, partitions, a destroyed voter and a cold start? This needs six nodes and a recorder.
2. How long does the burst of 15,000 uploads take on three machines of eight cores, when etcd's leader is killed in it and the load machines are not saturated? Is anything lost, and does the served loss rise?
3. Do 1,000 processes with 120,000 devices get through Woodmere's whole outage at the policy's own job rate, and does the history replay? They need about 35 GiB, and more cores than one machine has beside the nodes.
4. What is the p99 at 400 cycles/s on three machines of four cores with one down, without and with packet loss?

The machines were like those above. Their steal time was mostly under 15%, but reached 60% on one. Each result is one run.

### The first history

Six nodes of three cores ran `d2946b54` in the domains a, b, c, a, b, c, 80 ms apart. `tests.faults.external record --administrators` sent 150 sessions/s for 12 minutes, and its five administrators ran over 500 commands. **Guarantees 5, 12, 16 and 26 failed.** All 84,057 acknowledged updates were resolved, 672 versions replayed, and 1 to 4, 6 to 11, 13 to 15, 18 to 20, 28 to 30 and 37 to 44 held. No log had a traceback, a secret or a report of corruption.

| Fault | Longest time without any acknowledgement | Without a version |
|---|---|---|
| Power loss of each site, 12 s | At most 1.5 s | 3.6 s |
| Sites a and b cut off in turn, 20 s | At most 1.5 s | 4.4 s |
| Site c cut off, 20 s | **30.3 s** | 7.9 s |
| Site a cut off one way, 20 s | **21.9 s** | **22.1 s** |
| Power loss of all nodes, started after 3 s | 13.4 s | 10.9 s |
| The publisher, a voter, destroyed; three voters again within 34 s | 2.1 s | 3.5 s |
| Power loss of the other five | 13.5 s | 13.5 s |

Both stalls had one cause. Site b's voter was removed a second before its partition ended, one invitation timed out, and a second node of site a got the vote. For 158 s, with every node running, two voters shared a site. The [planner now waits](voter-membership.md) for a site that has just returned.

### Woodmere's whole outage

`benchmarks.remote_fleet` spread the 1,000 processes of `fedpace fleet` over five machines of eight cores, because one has only 32 GiB. Six nodes of four cores ran `d2946b54`; three would have done, but the disk space needed was unknown. Unlike in [earlier runs](process-fleet.md#the-whole-outage), the policy set the job rate, and the data cap was scaled.

```sh
fedpace init site --hosts ... --scenario woodmere --set maximum_interval_seconds=120 \
  --set validation.report_timeout_seconds=30 --set validation.max_reports_per_hour=90000 \
  --set validation.maximum_interval_seconds=720 --set policy.options.admitted_delay_seconds=180 \
  --set scheduling.monthly_data_cap_bytes=1500000000 --set scheduling.inference_interval_seconds=2880
python -m benchmarks.remote_fleet $INDEX 5 $T site --scenario woodmere --processes 1000 \
  --time-scale 30 --set duration_seconds=34200 --json --yes
```

| 120,000 devices, 9.5 fleet hours in 19 minutes, no fault | |
|---|---|
| Acknowledged updates | 144,581 of 55,177 devices; all applied, none lost or altered |
| Check-ins; validation reports; retries | 672,287; 48,650; 6,624 |
| Versions that another machine replayed | 1,137 of 1,137, in 57 s |
| Served loss | 0.536 to 0.0022, and no rise in 115 samples |
| Longest lag of a device; private memory per process | 3.1 s; 25 MiB |

The burst had only about 1,700 uploads, up to 838 versions stale, because the policy admits about 13% of the check-ins. The machines would have allowed a higher time scale.

### The burst

Three nodes and six load machines had eight cores each, and etcd's leader was killed and stayed down.

The first attempt of `benchmarks.remote_outage` was stopped before the outage: six machines sent over 2,000 updates/s, which would have filled the disks in two minutes. It now sends 600 jobs/s.

In the second (`d2946b54`, killed after 2 s), all 147,657 acknowledged updates had one outcome, and 768 versions replayed. The served loss rose by 4.4%, with a version that was accepted just after the outage began, while the training loss rose 7.3 times. No later version was served in the 430 after the return. The burst's 15,496 uploads had a p50 of 7.9 s and a p99 of 12.7 s, and the Python client saturated the load machines for 3 s.

**148 of those uploads took 62 s.** Their sockets had sent a ClientHello and received nothing, and the node no longer had them. It had refused them by a close with unread input, which sends a single RST, while its network dropped packets. The client waited for its idle timeout, since the node passed its probes. A refusal now sends a FIN, which is retransmitted.

With `30511f1e`, the same run had no such upload: the burst's 15,394 uploads had a p50 of 11.1 s, a p99 of 13.7 s and a maximum of 15.6 s. The killed leader was also the publisher, which may explain the later median. All 137,371 acknowledged updates had one outcome, and 399 versions replayed. The served loss did not rise, while the training loss rose 7.5 times. Again no version was served after the return, but the served one was already at the optimum.

`benchmarks load-burst` is lighter, and used at most 73% of a load machine. The leader was killed after 1 s.

| Commit | p50 | p99 | Requests that reached the generator's timeout of 30 s | Final receipts |
|---|---|---|---|---|
| `d2946b54` | 5.0 s | 8.1 s | 0 | All applied |
| | 4.9 s | 7.8 s | 0 | All applied |
| | 4.3 s | **30.7 s** | 574 | All applied; replayed |
| `30511f1e` | 4.7 s | 7.0 s | 90 | All applied |
| | 4.6 s | **30.4 s**; p97 7.2 s | 322 | One not found |
| | Not recorded | **30 s** | 663, by the sockets and the publisher's log | Not recorded |
| | 4.7 s | **30.4 s**; p97 7.0 s | 369 | All applied; replayed |

**The incomplete rows are a mistake in the script,** which replaced the installation 42 s after the burst, while receipts were still being fetched. The missing receipt's machine finished a second after the new, empty installation had begun to serve. The publisher's logs show 15,000 applied updates in both runs. The last row was added to get a complete check.

In the three runs in which the sockets were listed, every one that was still open after 14 s led to the killed node, so its reset had been lost. The generator has no readiness probe, with which the shipped client leaves such a node.

**The network bounds the rest.** `benchmarks network` measured 237 to 340 MB/s per node in the first cluster, and each survivor must receive all 1.5 GB, which takes 4.4 to 6.3 s. After the first three seconds, the survivors were 40 to 80% busy. The target of 6 s is missed.

### The second history

`30511f1e` got the same faults at the same offsets, except that the voter was destroyed 35 s earlier and the last cold start followed it by 70 s. The load lasted ten minutes. **There was no violation** of guarantees 1 to 16, 18 to 20, 26, 28 to 30 and 37 to 44 in 75,813 acknowledged updates, and 549 versions replayed. The logs were clean. Every vote stayed in its site, but no invitation failed this time, so the planner's fix was not exercised in full.

| Fault | Longest time without any acknowledgement | Without a version |
|---|---|---|
| Power loss of each site | 2.0 s | 3.4 s |
| Each site cut off, and one cut off one way | 1.1 s | 4.2 s |
| The publisher, a voter, destroyed; three voters again after 44 s | 1.9 s | 3.8 s |
| Power loss of all six, and later of the other five | 13.8 s | 13.7 s |

In both histories the delay between the sites was removed after the load, to shorten the collection of receipts. `fedpace status` took 8 s while a node was silent.

### 400 cycles/s with one node down

Three machines of four cores, of which one was stopped, served `benchmarks load --rate 400` from a fourth. The times are those of uploads. No receipt in a sample of 5% was lost.

| Commit | Packet loss between nodes | Seconds | Highest steal time | p50, p99 in ms |
|---|---|---|---|---|
| `9514f9c5` | 0 | 60, first after the start | 11% | 79, 579 |
| | 0 | 30 | 5% | 59, 182 |
| `30511f1e` | 0 | 40, first after the start | 1% | 60, 513 |
| | 0 | 40 | 1% | 53, 117 |
| | 0.5% | 40 | 21% | 95, 692 |
| | 0.5% | 40 | 11% | 87, 627 |
| With `deploy/peer-routes.sh`, on a new installation | 0.5% | 40, first after the start | 19% | 87, 239 |
| | 0.5% | 40 | 19% | 79, 218 |
| | 0 | 40 | 5% | 59, 141 |

The target of 100 ms is missed. It is not the network: `relay` had a p99 of 8.5 ms on the same machines. They were 69 to 87% busy, with 1.2 cores in the workers, 0.45 each in the ledger process and etcd, and 0.6 in the tunnels. The two rows with loss and without the script are confounded by steal time, and in them the nodes changed to float32 downloads. The cause of the slow first runs was not found.

### Not covered in this round

Everything after `30511f1e`; faults during the run of 1,000 processes; a burst of 15,000 from that fleet; guarantees 33 to 36 and 45; and a search of the disks for copies.
