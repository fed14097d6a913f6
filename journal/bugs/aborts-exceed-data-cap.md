# Aborts made devices outside the canary exceed the data cap

Found by an independent tester (a model), devices.

## Symptom

With one abort a day, a meter that was never offered an aborted version exceeded a cap of 2.5 MB within two weeks.

## Cause

After an abort, every check-in had `minimum_inference_version` and an interval of 0, so each device with an earlier stable version downloaded the current one at once.

## Fix

From format 5 on, the ledger keeps the last 64 aborts with their stages. Both clients send `Fedpace-Installed-Version`, and hear only of that version's abort. That also spares a canary device that had not yet installed the release.

For released firmware, an abort counts if its stages select the device, or if labels have changed since, because the device may then have left them. Tagging each device at a change of labels was rejected: the tags could never be removed.

## Cost

A header of about 35 bytes, and a loop over the stored aborts in each check-in after the first abort. Neither was measured. With released firmware, a change of labels still costs one download. A rollback, or the abort of a device's own model, is always downloaded, whatever the cap.

## Test

`tests/rollout/test_withdrawals.py`
