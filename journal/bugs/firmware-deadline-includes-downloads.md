# The firmware counted its deadline from the check-in

Found by an independent tester (a model), clients.

## Symptom

On a slow link it trained on 16 of 64 samples, although its processor was fast.

## Cause

The installation, the validation and the download counted as training time.

## Fix

The deadline counts from the start of training, as the protocol says.

## Cost

None.

## Test

`test_firmware_counts_its_deadline_from_the_start_of_training` in `tests/client/test_every_client.py`
