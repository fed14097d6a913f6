# Retries during an outage exceeded the data cap

**Found by** a developer (a model), while fixing [the same for a pause](pause-exhausts-data-cap.md).

**Symptom.** A real node with a cap of 10 MB refused an upload as `disk_full`. With the Python client's default delays summed, 239 attempts exceeded the month's reserve after 64 minutes, at the estimated 4.2 KB each.

**Cause.** The clients did not know the cap, their backoff ended at 30 s, and each call started it again. A node cannot ask for more: another node may succeed, and in an outage a proxy answers.

**Fix.** Under a cap, a check-in names the interval that keeps requests within the check-ins' share. Both clients count failed attempts across calls. After 8 for each node, at most 24, the least delay doubles from 16 s to that interval. Check-ins count separately, since they can succeed while transfers fail. Progress resets the count, unless it ends at the same offset as before, which a resumed upload reports in every call.

**Failed attempt.** At first no progress reset the count. An independent tester (a model) showed that short interruptions of one transfer then added up like a long outage. The last test in `tests/client/test_features.py` covers that.

A first delay in proportion to the interval was rejected: at a small cap, a restart of the cluster would silence the fleet for minutes.

**Cost.** Under a cap, a device returns up to the outage's duration late, and at most one interval for each node that it tries. The interval is at most a day, and the first 20 to 40 attempts come sooner, which exceeds the shares of a cap below about 1.5 MB. Released clients retry as before.

**Second round.** A developer (a model) ran the Python client through a 31-day outage of three nodes, with scripted responses and virtual time, a cap of 10 MB and an update of 100 KB. Check-ins and the reserve have 20% of the cap.

| Case | Traffic, as a multiple of the cap | Cause |
|---|---|---|
| The client restarts during the outage | 15.7 | Only a check-in gives the interval |
| Offset queries answer 0, and each body is sent and lost | 2.9 | The backoff counts attempts, not bytes |
| Bodies fail, and the nodes report different offsets | 6.9 | Another node's offset counts as progress |
| Bodies fail, and the nodes report one offset above 0 | 0.43 | A call's first report of it counts as no failure, so each interval has two attempts of two requests |

Three real nodes with their peer ports blocked did report different offsets. Once each had the whole body, it refused the offset query too. So the last two cases also need bodies that never arrive.

| Change, in both clients | Case | Python, as a multiple of the cap |
|---|---|---|
| Before the first check-in, the delay doubles every fourth failure, up to a day | Restart, then uploads | 0.05 to 0.14 |
| Each lost body after the first halves the next, down to 256 bytes | Lost bodies | 0.16 |
| Only a transfer's highest offset is progress | Different offsets | 0.13 |
| An attempt with an offset query waits two intervals | One offset | 0.13 |

The changes were measured together. The C client stays below 0.2 in the same cases. Delays in proportion to the lost bytes were rejected by calculation: the share allows 18 bodies of 100 KB a month, so two lost ones would silence a device for a day. An option to restore the interval would not have helped a program that does not set it. Without a cap, a restarted device now returns late by about a fifth of the outage.

**Corrupt downloads** cost a whole model per attempt: 2.8 times the cap in a month, and over the share even at one attempt a day. Here the delay is in proportion to the bytes after all, because TLS and the nodes' checksums make corruption rare. The first retry is immediate and bypasses caches. The next wait for 1/64, 1/8 and then all of their bytes. Halving, as for uploads, cannot work, since only the whole model has a digest.

**Still open.** Each restart begins the count again, and a client without storage has no evidence of the earlier ones.

**Tests.** `tests/server/test_outage_retries.py`, and `test_data_cap_lengthens_retries_across_calls` in `tests/client/test_c_client.py`. The month-long cases are in `tests/client/test_outage_traffic.py`.
