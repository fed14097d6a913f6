# Failures of an earlier version aborted the next release

Found by independent testers (models), devices, serving and workflows.

## Symptom

A corrected release that no device had downloaded was aborted, because slow devices reported the failure of its predecessor. Failures of the stable model did the same.

## Cause

`Fedpace-Failure: inference` named no version, and counted against whichever release the device was in when its check-in arrived.

## Fix

Both clients send `Fedpace-Failed-Version`. For firmware without it, the node takes the lowest of three upper bounds on what the device has been offered:

- Its `Fedpace-Position`, which both released clients send. It now holds the version of the device's own channel instead of the highest served one, so any node can tell, also in a later stage.
- Its `Fedpace-Highest-Version`. That alone was not enough, since it includes the training version.
- On an embedded node, the devices that it has offered the release since the release began.

Without such evidence the failure counts. Discarding it was rejected: released clients report once, so a restart or a load balancer would have let a broken release through.

What remains: released firmware that has been offered a release but still runs, and fails on, an earlier model counts against the release. So does firmware without any of these headers on a cluster. Its requests equal those of a device that failed on the release.

## Cost

During a release, an embedded node keeps a set of up to 250,000 integers. The time was not measured. No format changes.

## Test

`tests/server/test_failure_reports.py`
