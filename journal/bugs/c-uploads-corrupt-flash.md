# The C client uploaded a payload that had changed in flash

Found by an independent tester (a model), clients.

## Symptom

One bit of the payload changed during an outage. The node refused it eleven times, and then applied it, with -0.539 in place of 0.539.

## Cause

Each `fedpace_upload` hashed whatever the flash held at that time.

## Fix

`fedpace_write_update` records a CRC-32 in `fedpace_update`, and `fedpace_upload` refuses a payload that differs as `corrupt_payload`. SHA-256 was not possible, since that function has no platform argument. Firmware that writes its own payload can compute it with `fedpace_update_checksum`. Without one, a resumed call compares the payload with the previous call's, which covers an outage but not a reboot.

## Cost

`fedpace_update` grows by a field, so firmware that persists the raw structure loses its job in progress at its upgrade.

## Test

`test_payload_that_changed_in_flash_is_discarded` and `test_payload_without_a_checksum_is_compared_with_the_previous_call` in `tests/client/test_c_client.py`
