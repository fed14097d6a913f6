# Requests kept timing out for seconds after a fault had ended

Found by the fault scenario `failover`, which failed check 12 on this source and on release 0.2.0.

## Symptom

Up to 4.7% of the check-ins, or 14% of the late retries after the load, got no answer within 1 s although no fault was active.

## Cause

The history, by second and node, had the failures in the 2 to 4 s after a pause or partition, and in the late retries. They moved between the healthy nodes. In those seconds the workers and recorders were busy with TLS handshakes, which cost each side about 5 ms with this scenario's P-384. A timeout ends a connection, so each one caused another handshake.

A count of why each connection ended showed two sources in the node:

1. **Every upload that was answered from its headers closed its connection:** each duplicate, refusal and 503, although the body had arrived with the headers. That was 25 to 120 connections/s under load, up to 170/s more on a node that was cut off, and every one of the 3,000 late retries.
2. **Every resumed upload waited 1 s for a silent node,** to ask for its partial bytes. On the two healthy nodes none finished within the client's timeout until the fault ended. Their retries accumulated to 50 timeouts/s.

## Wrong guesses

A regression of this release, a restarted node's verification, and too few cores. Both causes are in release 0.2.0. Only about 10 s of a run lie outside the faults, so one slow second more changes the share severalfold.

## Fix

The node skips an unused body of up to 256 KiB if all of it has arrived, and keeps the connection. The response never waits for it. Only one offset query at a time waits for a member that did not answer its last one.

An independent checker (a model) found two defects in that fix. Each skipped body had its own buffer, which took 235 MiB for 4,000 refused uploads; they now share one. And a member counted as silent until its next answer, so 19 of 20 concurrent uploads restarted 15 s after a healing; that mark now expires.

## Cost

An unused body is decrypted. For about 2 s after a member has returned, an upload may restart instead of continuing from that member's bytes.

## Test

`test_unread_body_that_has_arrived_keeps_the_connection` and `test_unread_bodies_share_one_buffer` in `tests/server/test_http_server.py`, `tests/server/test_broadcast.py`, and the [runs of `failover`](../fault-runs-0.3.0.md#failover)
