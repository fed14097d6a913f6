# A node without a quorum refused a readmitted device

Found by an independent tester (a model), clients.

## Symptom

After a confirmed `readmit`, a gateway's devices that started at a cut-off node got a permanent 403, and `run_device` ended.

## Cause

The node decided from its own view. Every other refusal of a credential stays true once it is, but a readmission ends this one.

## Fix

That refusal is repeated after a read barrier, for check-ins, uploads and reports. Without a quorum the answer is 503, and the client moves on.

## Cost

One barrier for each request of a gateway for a revoked device. It was not measured.

## Test

`test_node_without_a_quorum_does_not_confirm_that_a_device_is_revoked` in `tests/deployment/test_revocation.py`
