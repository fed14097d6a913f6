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
