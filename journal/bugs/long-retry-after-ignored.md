# `run_device` ignored a long `Retry-After`

Found by an independent tester (a model), leads.

## Symptom

After `Retry-After: 3600`, a device asked again after 1, 2, 4 and 8 s. The hand-written loop in the manual would not have paused at all.

## Cause

A delay beyond the call's deadline raised `UnavailableError` at once, without the delay.

## Fix

The error has `retry_after_seconds`. The runner waits for it after a check-in, download, validation or upload, and so does the manual's loop.

## Cost

A wrong header can silence a device for up to a day, which is the cap.

## Test

`test_runner_obeys_a_retry_after_beyond_the_deadline` in `tests/client/test_features.py`
