# The C client uploaded a payload that had changed in flash

Found by an independent tester (a model), clients.

## Symptom

One bit of the payload changed during an outage. The node refused it eleven times, and then applied it, with -0.539 in place of 0.539.

## Cause

Each `fedpace_upload` hashed whatever the flash held at that time.

## Fix

`fedpace_write_update` records a CRC-32 in `fedpace_update`, and `fedpace_upload` refuses a payload that differs as `corrupt_payload`. SHA-256 was not possible, since that function has no platform argument. Firmware that writes its own payload has no checksum, and is not checked.

## Cost

`fedpace_update` grows by a field, so firmware that persists the raw structure loses its job in progress at its upgrade.

## Test

`test_payload_that_changed_in_flash_is_discarded` in `tests/client/test_c_client.py`
