# A corrupt partial upload returned from a peer

Found by independent testers (models), clients and history.

## Symptom

After one corrupted byte in a spool file, every resumption on another node ended in `digest_mismatch`.

## Cause

Only the validating node discarded its copy. It then fetched the corrupt prefix from a peer again.

## Fix

A failed validation of a spooled payload discards it on every member before the refusal is sent. A member that misses the call gets it again at the next failure. Earlier releases lack the call, so the fix is complete once every node is upgraded.

## Cost

Such a refusal waits up to 1 s for an unreachable member.

## Test

`tests/server/test_corrupt_partial_upload.py`
