# The C client rounded `16777215.0`

Found by an independent tester (a model), clients.

## Symptom

A whole number in the job's configuration arrived changed if it was written with `.0`.

## Cause

The parser converted the mantissa 167,772,150 to a float before it divided by ten.

## Fix

Trailing zeros of the fraction are removed first.

## Cost

None.

## Test

`test_configuration_has_defaults_and_a_failure_is_sent_until_answered` in `tests/client/test_c_client.py`
