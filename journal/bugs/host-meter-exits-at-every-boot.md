# The host meter exited at every boot

Found by independent testers (models), devices and clients.

## Symptom

It did so after a power loss during its first upload, and for a model of two tensors with the encoding `auto`.

## Cause

It synced no file, so the state could refer to an empty payload. It also treats a model as one tensor, which gives an int16 payload the wrong length. In both cases it exited without discarding the stored job.

## Fix

The payload is synced before the state. A storage error discards the job, and so does every refusal except one of the token. After a wrong length, the meter uses float32.

## Cost

One fsync per phase, and one for the payload. The state file has another layout, so a meter loses its job in progress at its upgrade.

## Test

`test_meter_discards_a_payload_that_a_power_loss_has_emptied` and `test_meter_without_a_layout_trains_a_model_of_two_tensors` in `tests/client/test_c_client.py`
