# The C client moved a dead node's devices to one host

Found by a developer (a model), in a burst from the load generator.

## Symptom

One survivor got 9,548 uploads, and the other 5,395.

## Cause

Every device tried the next of `hosts`.

## Fix

Each device draws a step that has no common divisor with the number of hosts, so it still visits all of them.

## Cost

Four bytes of RAM. The burst was not repeated.

## Test

`test_devices_of_a_dead_host_spread_out_and_visit_every_host` in `tests/client/test_c_client.py`
