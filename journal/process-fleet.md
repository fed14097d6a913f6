# The process fleet

## Problem

1,000 processes must host 120,000 devices that really train, on one machine. A process with NumPy and aiohttp takes tens of MiB, and some 50,000 jobs in progress would hold 200 KB each.

## Memory

| Change | Private memory per process of 120 devices, idle and under load |
|---|---|
| A fork server that has imported the worker, and `gc.freeze()` | 21.5 and 37.7 MiB |
| It also imports the command line, whose script every worker runs again | 9.1 and 23.5 MiB |

Holding each job's base weights or update would add 10 GB (computed, not run). Sharing them within a process saves little, since its 120 devices rarely have the same base. Instead every device downloads and verifies its base, one copy per version goes into a 512 MiB ring of files, and the device trains when its upload is due. It downloads again if the ring has moved on.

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
