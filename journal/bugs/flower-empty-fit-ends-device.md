# Flower's own empty `fit` result ended the device

Found by an independent tester (a model), clients.

## Symptom

A client that only evaluates returns `([], 0, {})` from `fit`. `run_flower_client` raised an error about the arrays' shapes.

## Cause

The shapes were checked before the sample count.

## Fix

A count of 0 is a job without data, whatever the arrays.

## Cost

None.

## Test

`test_job_failure_does_not_replace_the_failure_of_a_version` in `tests/client/test_failures.py`, for Flower and `no_data`
