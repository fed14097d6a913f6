# `JobFailedError` ended the blocking runner

Found by an independent tester (a model), devices.

## Symptom

`run_device` and `run_flower_client` raised the exception instead of reporting its code and continuing.

## Cause

`CallingThread.serve_calls` raised a callback's exception on the calling thread, so the runner's handlers saw it only in `run_device_async`. The only test used that function.

## Fix

The exception goes to the coroutine, so both runners handle every error alike. A `JobFailedError` in `validate` used to skip the cycle's installation and job; it is now reported, and the cycle continues.

## Cost

None. Nothing was measured.

## Test

`tests/client/test_failures.py`, whose cases run against the blocking, asynchronous and Flower runners
