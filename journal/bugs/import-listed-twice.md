# `fedpace events` listed an import twice, and repeated its revocations

**Found by:** independent tester (a model), review of fixes.

**How it showed.** An import with a new root key and a revoked device had two import events and a second revocation.

**Cause.** One restore record cleared the old root key's state, a credentials record restored the devices' revocations, and a second restore record ended the import. Each has an event. The same mistake was in every other import: it logged all of `admin/`'s state, which showed as a repeated revocation, or as a change of keys that had not happened.

**Fix** (format 3). The restore record carries the new root key's state. With the same root key, the import logs only what the export lacks.

**Cost.** One optional field in the restore record.

**Test.** `test_import_with_a_revoked_device_is_one_event` in `tests/deployment/test_revocation.py`.
