# nginx forgot TLS sessions between check-ins

Found by a code review (a model).

## Symptom

By reading: nearly every check-in through the example proxy paid a full handshake.

## Cause

`ssl_session_timeout` defaults to five minutes.

## Fix

The example sets two hours, as on a node, and a shared session cache.

## Cost

64 MB of shared memory. The saving was not measured.

## Test

`test_session_outlasts_the_longest_check_in_interval` in `tests/deployment/test_nginx.py`
