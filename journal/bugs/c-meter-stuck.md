# The example firmware exited at every boot after a disaster recovery

Found by an independent tester (a model), clients.

## Symptom

A meter rebooted during a download, and that version was lost in a recovery. Every later boot exited with `not_found`.

## Cause

The firmware had its own incomplete list of harmless refusals, and its phase is persistent. `unknown_base`, `non_finite` and `norm_too_large` had the same effect.

## Fix

The library reports `next_action` as `refusal.should_check_in`. The firmware discards its job after that, or after a diverged update, and pauses as `run_device` does. It omits a non-finite training loss, which `fedpace_upload` rejects.

## Cost

Two more field names in flash.

## Test

`test_meter_checks_in_again_after_a_refusal` in `tests/client/test_c_client.py`
