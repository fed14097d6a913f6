# A revoked device still contributed

**Found by:** independent testers (models), leads and clients.

**How it showed.** A gateway's upload for a revoked device was applied. So was an upload whose body came 10 s after the revocation.

**Cause.** Only the token's own subject was checked, and only when the headers arrived.

**Fix.** A gateway or administrator token is refused for a revoked device, except for receipts. `fedpace readmit` logs the device's generation under a second subject, so the records still only raise counters, and earlier releases can store them. An upload is authorized again before it is written.

**Follow-up.** An independent tester (a model) found that an import with a new root key forgot the revocations, so the new gateway token acted for those devices. The import now keeps them.

**Cost.** Devices behind a gateway that were ever revoked need `fedpace readmit` after the upgrade. One more check per upload; not measured. An upload whose body is complete before its node applies the revocation is still accepted.

**Test.** `test_gateway_cannot_upload_for_a_revoked_device_until_it_is_readmitted` and `test_body_that_follows_a_revocation_is_refused` in `tests/deployment/test_revocation.py`.
