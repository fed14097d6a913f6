# A Python device kept a withdrawn model

Found by an independent tester (a model), devices.

## Symptom

After one failed installation, a device predicted with a rolled-back model until `unpin`. Devices with a trained update missed an abort for as long as uploads were paused.

## Cause

The runner recorded a model as installed even if `install` had failed. It also made no check-in while it repeated an upload.

## Fix

`client/installer.py` counts a model as installed only after a success, and repeats a failure from memory at each check-in. A device without a usable model downloads newer ones after 0, 1/64, 1/8 and then the whole of the interval, which bounds its traffic. A withdrawn model is replaced before a validation.

During a download or an upload, the runner checks in after 30 s, and then at intervals that double to 10 minutes, or at the data cap's interval if that is longer. Ending the upload's call every minute was rejected, because it resets the backoff.

## Cost

A device makes one more request per interval during a long transfer. Under a data cap, an outage of uploads can thus use twice the check-ins' share, while no job uses its own.

## Test

`tests/client/test_failures.py`
