# A node served pruned and erased versions from its cache

**Found by** an independent tester (a model), leads; the false corruption by another, operations.

**Symptoms.** An erased version could be downloaded after its files were deleted. After the import of an export without payloads, a download of an earlier version raised `disk_errors`. The fault scenario `workers.pruning` once failed because no download was refused.

**Cause.** `VersionCatalog.read_weights` compared the version with `pruned_version` only after a read had failed. A cached version never failed, and a version that the import had filled with zeros failed its checksum first. The scenario restarts no node and publishes about as many versions as the caches hold, which is the likely reason for its failure; that run was not reproduced.

**Fix.** The comparison comes before any cache or read. The served weights and the gate's candidates stay available.

**Cost.** A pruned version is refused at once, also while its file or an archive still has it. That is what the storage page says.

**Test.** `tests/server/test_pruned_downloads.py`.
