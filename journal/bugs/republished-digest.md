# An upload on a republished version hid a witness of an old copy

**Found by:** an independent checker (a model), as a lead. The ledger developer (a model) reproduced it on a real node.

**How it showed.** A restored embedded node kept serving although three devices behind a gateway uploaded on a lost version's digest.

**Cause.** A device that sent the correct digest of a version published since the start counted as a follower of this ledger, and no longer as a witness. But a copy with pending updates can publish its first version with the same digest as the lost history did.

**Fix.** If updates were pending at the start, that one version does not clear a device.

**Cost.** After a move, a relayed device that has uploaded only on that version still counts if it then sends a shared wrong digest. A later version that is republished bit for bit, from exactly the same resent uploads, still clears a device.

**Test.** `test_upload_on_a_republished_version_hides_no_witness` in `tests/server/test_old_copy.py`.
