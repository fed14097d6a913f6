# The process fleet

## Problem

1,000 processes must host 120,000 devices that really train, on one machine. A process with NumPy and aiohttp takes tens of MiB, and some 50,000 jobs in progress would hold 200 KB each.

## Memory

| Change | Private memory per process of 120 devices, idle and under load |
|---|---|
| A fork server that has imported the worker, and `gc.freeze()` | 21.5 and 37.7 MiB |
| It also imports the command line, whose script every worker runs again | 9.1 and 23.5 MiB |

Holding each job's base weights or update would add 10 GB (computed, not run). Sharing them within a process saves little, since its 120 devices rarely have the same base. Instead every device downloads and verifies its base, one copy per version goes into a 512 MiB ring of files, and the device trains when its upload is due. It downloads again if the ring has moved on.

The first estimate of memory was 26 GiB for that fleet, and it [exhausted a machine of 32 GiB](separate-machines-0.4.0.md#the-default-policy). It assumed that an eighth of the devices send requests at once, but nothing enforced that, and on saturated cores every device has one in progress. It also omitted uvloop's buffer of 256 KiB per TLS connection, and counted 14 MiB per process, where those runs used 17 MiB with one device and 22 MiB with 20. Assuming a request for every device would need about 120 GiB, and refuse fleets that have run well. So the estimate keeps the eighth, and each process gets a request limit from the memory that remains. The run was not repeated.

## Runs with 1,000 processes

Three nodes and the fleet shared 12 cores with other jobs. Data was on tmpfs, with `retention.prune_after_versions=25` and `seal_bytes=500000`. Woodmere's six-hour outage was shortened, so the burst was about 200 versions stale.

| Time scale | Result |
|---|---|
| 8, about 500 cycles/s offered | Collapse after 100 s. Each node used a full core, 1.7 GB and 11,000 to 15,000 file descriptors. Acknowledgements fell from about 400/s to under 50/s, peers' writes timed out, and one version was published in two minutes. Aborted. |
| 3 | The schedule ran through the burst: 42,530 acknowledgements and 308 versions at the last sample shown. Loss fell at every sample, from 0.0298 before the burst to 0.0273 after it. The fleet then failed in its receipt check. |

The second run:

```sh
fedpace fleet DIR --scenario woodmere --processes 1000 --time-scale 3 --set duration_seconds=1080 \
    --set outages.0.start_seconds=450 --set outages.0.duration_seconds=360 \
    --set outages.0.share=0.5 --set outages.0.reconnect_seconds=180
```

In the check, all devices looked up their receipts at once, most of them sealed. The nodes did not answer within 120 s, and were still too busy for `status` 40 s after the fleet had exited. The check now has 128 look-ups in flight, or one per process; that change has not been run at this size.

Both failures point to the same gap, which was not confirmed by a profile: a node accepts more requests than it can serve, and continues with those whose clients have left. Clients then probe `/ready`, time out and resend to another node, which adds load.

After [request admission](http-server.md) was added, the same command ran to its end with the fleet on its own 8-core machine and each node on one of 4 cores, without pruning: 45,256 acknowledged = 45,242 applied + 14 pending, none lost, 345 versions verified. The nodes peaked at 383 MiB. Time scale 8 was not repeated.

## The whole outage

Three runs of `woodmere` with 1,000 processes, validation, deadlines and compact transfers, on one shared machine. [The section below](#runs-of-releases-020-and-030) has the last one's command and results. With its own schedule the policy admits nearly every device at first, which at time scale 20 is about 1,000 cycles a second, so each run fixed the job rate at 2 per fleet second.

| Run | Result |
|---|---|
| 40 fleet minutes, the policy of 0.1.0; nodes and fleet on the same six cores | The scheduler gives each of 1,000 runnable processes the share of a node. 21,425 retries for 8,673 updates, none lost. Later runs lowered the fleet's priority |
| The first version of the new policy, time scale 18; stopped after 4.3 fleet hours | It found two defects of the policy, below |
| Both fixed (`53a1963`), nodes on their own four cores, time scale 20 | Complete: 62,542 updates, all applied; 1,699 versions verified |

Neither defect had shown on the virtual clock, because both needed the late feedback of an overloaded start:

- For the first 40 versions nearly every update came from the first few bases. The policy kept stepping along that gradient, and the training loss rose from 0.536 to 2.83. The gate withheld those versions.
- After a later transient, the average was worse than the served model. Each rejected trial multiplied the schedule's age by 1.5, and the averaging window follows that age, so the average froze and the next trial was rejected too. At version 686 the training weights had a loss of 0.012, their average 0.108, and the served model 0.078.

In the complete run the training loss still oscillated between 0.05 and 0.15 from version 90 to 500. The same showed in `fedpace simulate demo`, which stalled at 0.030; the policy's later changes brought that to 0.0055. The long run was not repeated with them. Its devices ran up to 86 s late. Its served loss rose once by more than 3%, from 0.0238 to 0.0272 over two samples at 2.8 hours.

**A mistake in the set-up.** `woodmere` has a data cap of 50 MB a month, and under a cap a device that is told to wait waits at least 2,250 s. That is wall time, and the run took 1,710 s, so every device that was turned away once never returned. The fleet made only 157,015 check-ins, 17,655 devices contributed, and the outage held back about 600 jobs instead of thousands. The run shows that receipts and history survive the outage, not how the nodes carry a burst of 15,000. The cap should have been multiplied by the time scale.

## Runs of releases 0.2.0 and 0.3.0

These figures are from release 0.2.0. With the default policy, one run each, on six shared cores of a 32-core virtual machine.

| Run of the `demo` scenario | Time | Versions | Held-out loss, from 0.536 |
|---|---|---|---|
| `fedpace simulate demo` | | 200 | 0.0055 |
| `make demo` | 62 s | 65 | 0.011 |
| `make demo-cluster` | 61 s | 54 | 0.015 |

No update was lost, and replay reproduced every version. The demo asks for five versions a second, and busy cores publish fewer, so its loss depends on the machine.

### 1,000 processes through a six-hour outage

Measured on a development build of 0.3.0. Three nodes had four shared cores and the fleet six. The job rate is fixed at 2 per fleet second, because those cores cannot carry the policy's own initial rate at 20 times real time.

```sh
fedpace init site --nodes 3 --scenario woodmere --set scheduling.job_rate_per_second=40 \
  --set maximum_interval_seconds=180 --set validation.report_timeout_seconds=45 \
  --set validation.max_reports_per_hour=60000 --set validation.maximum_interval_seconds=1080
fedpace cluster up site &
fedpace fleet site --scenario woodmere --processes 1000 --time-scale 20 --set duration_seconds=34200
fedpace verify site
```

| 120,000 devices, 9.5 fleet hours, with the whole six-hour outage | |
|---|---|
| Acknowledged updates | 64,892; every receipt was `applied`, none lost or altered |
| Versions that `verify` reproduced | 1,708 of 1,708 |
| Validation reports; jobs that a deadline ended | 8,724; 24,130 |
| Served loss | 0.536 to 0.0025; unchanged by the burst, which was up to 1,261 versions stale |
| Private memory per process | 15 MiB |
| Disk, three copies | 22 GiB |

This shows that receipts and history survive the outage, not how nodes carry a large burst: the command leaves the data cap unscaled, so only 18,508 devices contributed, and the burst was small. The [journal](process-fleet.md#the-whole-outage) has the conditions of the same run on release 0.2.0.
