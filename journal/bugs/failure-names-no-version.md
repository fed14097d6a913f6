# Failures of an earlier version aborted the next release

Found by independent testers (models), devices, serving and workflows.

## Symptom

A corrected release that no device had downloaded was aborted, because slow devices reported the failure of its predecessor. Failures of the stable model did the same.

## Cause

`Fedpace-Failure: inference` named no version, and counted against whichever release the device was in when its check-in arrived.

## Fix

Both clients send `Fedpace-Failed-Version`. By default it is the last served model that the process downloaded, even as a candidate.

For a failure without it, each node remembers the devices that it has offered the current release. The failure is discarded only if all members confirm that they have not. A node that is silent, restarted during the release or runs 0.4.0 cannot, so the failure then counts. Discarding it was rejected: released clients report once, so a broken release would have got through.

The first fix caused two bugs, which an independent tester (a model) found:

- It took `Fedpace-Position` and `Fedpace-Highest-Version` as upper bounds on what a device had been offered, and a client's restored `inference_version` as the default. After a crash those are lower bounds, so a release that crashed every canary device was promoted.
- The default ignored a model that the device had downloaded as a candidate and then installed.

A later tester found that the second fix forgot a member that was removed during the release. A node now counts the failure if any member that it has seen since the release began is gone. It misses only one that joined and left between two of its own check-ins.

What remains: released firmware that has been offered a release but still runs, and fails on, an earlier model counts against the release. Its requests equal those of a device that failed on the release.

## Cost

During a release, a node keeps a set of up to 250,000 integers, and sends its peers one query at a time for such failures. The time was not measured. No format changes.

## Test

`tests/server/test_failure_reports.py`
