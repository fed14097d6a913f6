# Devices kept a rolled-back model

Found by independent testers (models), clients and leads.

## Symptom

A device whose download spanned a rollback kept the withdrawn model; by the code, for a day. Under a data cap, a device was told to keep it for 41 hours.

## Cause

A rollback only lowered `inference_interval_seconds` to its own age. A download that ended after the rollback is always younger than that. The data cap's interval then overrode it.

## Fix

A check-in names the last rollback in `minimum_inference_version`. `run_device` installs at once if its model is below it, and the C client then reports an interval of 0.

For firmware of release 0.2.0, the rollback now also overrides the cap's interval, and the interval is 0 if `Fedpace-Highest-Version` is below the rollback. That covers its first check-in after the rollback. If that download fails and the earlier one spanned the rollback, such firmware still waits for its interval.

Another independent tester (a model), clients, read that the C client counted a download for a validation as installed. If the installing download then failed, the next check-in restored the interval. The client now keeps the interval at 0 for one more download after such an offer.

## Cost

C firmware that validates and installs from one download replaces its model early once more. Under a cap, each rollback costs each device one extra download, from the cap's reserve of 10%. Many rollbacks in one month can exceed the cap.

## Test

`tests/server/test_rollback_check_in.py`, `test_runner_replaces_a_withdrawn_model_within_the_interval`, and `test_rollback_ends_the_inference_interval` and `test_download_for_a_validation_does_not_complete_a_rollback` for C.
