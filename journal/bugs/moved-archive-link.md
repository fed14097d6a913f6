# A moved archive looked corrupt

**Found by** an independent tester (a model), ledger.

**Symptom.** After the archive's directory was moved and its symbolic link repointed, downloads of archived versions and `verify` failed until a restart.

**Cause.** obstore resolves a directory once, and lists a missing one as empty. Writes used the unresolved path, so they reached the new volume while reads searched the old one.

**Fix.** Each operation resolves the path, and opens a new store if it has changed. Reads and writes use that one path.

**Cost.** One path resolution per archive operation; not measured.

**Test.** `test_archive_follows_its_symbolic_link_to_a_new_volume`.
