# A release that no canary could install became stable

Found by an independent tester (a model), devices.

## Symptom

All 20 canary devices raised `inference`, and the coordinator counted none.

## Cause

Both clients kept one code, and the same cycle's job replaced it with `no_data` or another. The Python runner also counted the model as installed, so it never failed again.

## Fix

Both clients keep every code until a check-in is answered. `inference` goes in `Fedpace-Failure`, and the others in `Fedpace-Further-Failures`, because a node of release 0.4.0 refuses a list. C firmware that only assigns `client.failure` is covered too, since each download first saves that field.

Sending one code per check-in was rejected: a repeated `inference` would hide the others, and a queue would delay it.

## Cost

Two optional headers of up to 150 bytes, only after a failure. `fedpace_client` grows by 24 bytes. Firmware with the released library still overwrites the code.

## Test

`test_job_failure_does_not_replace_the_failure_of_a_version` in `tests/client/test_failures.py` and `tests/client/test_c_client.py`
