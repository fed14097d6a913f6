# Refused uploads and small chunks exceeded the data cap

Found by an independent tester (a model), devices.

## Symptom

One NaN in a meter's readings moved 22 MB in a day under a cap of 10 MB a month. Jobs with `chunk_bytes=512` exceeded that cap too.

## Cause

The ledger counts only accepted updates, with three requests for each.

## Fix

A node remembers which devices' last job was refused or reported as failed, and makes them wait until the allowance has grown by one job. That also covers released firmware. The first case now moves 0.6 MB in its first day.

Keeping each device's uncounted bytes in memory was rejected: each node behind a load balancer, and each restart, would have granted another allowance. A wait is delivered with the next answer.

Both clients add refused bodies, and 1,200 bytes for each further range, to `Fedpace-Downloaded-Bytes`, which nodes of every release count. They lengthen the interval between inference downloads by the same overhead. The second case now moves 3.8 MB.

## Cost

Under a cap, one failed job delays the next: by 1.5 days for 50,000 parameters at 10 MB. Status shows the added bytes as downloads. A node keeps up to 250,000 entries. Small chunks of released clients are still not counted.

## Test

`tests/server/test_failed_jobs.py`, `test_ranges_count_towards_the_data_cap` for both clients, and `test_refused_update_is_reported_and_counted` in `tests/client/test_every_client.py`
