# Refused uploads and small chunks exceeded the data cap

Found by an independent tester (a model), devices.

## Symptom

One NaN in a meter's readings moved 22 MB in a day under a cap of 10 MB a month. Jobs with `chunk_bytes=512` exceeded that cap too.

## Cause

The ledger counts only accepted updates, with three requests for each.

## Fix

A node counts each device's jobs that were refused or reported as failed. The cap's reserve, divided among the nodes, covers a month's first ones, and always the very first. Behind a load balancer, each node thus grants one. After each further one, the device waits until the allowance has grown by a job. That also covers released firmware.

Waiting after the very first failure was tried. One job without data then delayed a rollback by a day.

Charging those bytes to the device's allowance was rejected: each node behind a load balancer, and each restart, would have granted another allowance. A wait is delivered with the next answer.

Both clients add refused bodies, and 1,200 bytes for each further range, to `Fedpace-Downloaded-Bytes`, which nodes of every release count. They lengthen the interval between inference downloads by the same overhead. The second case now moves 3.8 MB.

## Cost

At 10 MB and 50,000 parameters, each failed job after a month's fourth, or first with three nodes, delays the next by 1.5 days, and a rollback by up to a day. Status shows the added bytes as downloads. A node keeps up to 250,000 entries. Small chunks of released clients are still not counted.

## Test

`tests/server/test_failed_jobs.py`, `test_ranges_count_towards_the_data_cap` for both clients, and `test_refused_update_is_reported_and_counted` in `tests/client/test_every_client.py`
