# Wrong digests stopped a moved node, and real ones did not stop a restored snapshot

**Found by:** independent testers (models), review of the [earlier fix](old-copy-evidence.md).

**How it showed.** Three devices that had once named a relayed version, and then sent wrong digests, stopped a healthy node that had been moved. A restored disk snapshot that had already reused the lost numbers kept serving, whatever its devices sent.

**Cause.** A device that named a version from elsewhere was never recorded as having checked in, so each later version counted as foreign too. And every wrong digest counted alike, so the node could act on them only if it knew that its files were copied.

**Fix.** Only versions up to the one that a device held at its first check-in are foreign. A digest is no evidence if it belongs to any recent weights of this ledger, or has too few distinct bytes to be a SHA-256. Any other counts if the files were copied, and either another device sent the same digest or the device has since checked in and sent a correct one.

**Failed attempt.** A shared digest and a later correct one at first stopped a snapshot too. An independent tester (a model) then stopped a node that was never restored: three meters behind a gateway sent the digest's bytes reversed, and corrected it (`test_corrected_digests_stop_no_healthy_node`). Reordered bytes are now no evidence, but any other corrected defect gives the same requests as a lost history. So a snapshot still only reports the problem.

**Rejected.** Always requiring the later correct digest would let a known copy serve for another job's duration.

**Cost.** A copied directory whose witnesses all hold different versions stops one job later. A healthy node still stops if, in the day after a move, three devices behind a relaying gateway send one plausible wrong digest for a version that none of them was offered. An old copy gets exactly those requests, and stopping is the safe error: `node confirm-current` ends it.

**Narrowed later.** A device behind such a gateway never checks in, so it stayed a possible witness for the whole day, however many correct uploads it had sent. One corrupt download on the gateway then stopped the node. A correct digest for a version published since the start shows that the device follows this ledger, so it now counts as a check-in. What remains is three devices whose *first* upload on such a version has the same wrong digest. The node's files and those requests equal an old copy's, so a rule that spared it would let the old copy acknowledge more updates. `test_shared_wrong_digest_behind_a_gateway_stops_no_moved_node` has both cases, the second as an expected failure.

**Not fixable in this protocol.** If no device uploads on a lost version, a snapshot that has reused its number sees only check-ins that name a version that it has. Its files, inodes included, are those of a node that was merely stopped, and such a node gets the same check-ins when a gateway relays versions. Telling them apart needs a digest in the check-in, which no released firmware sends.

**Test.** In `tests/server/test_old_copy.py`: `test_wrong_digests_for_offered_versions_stop_no_moved_node`, `test_defective_digests_behind_a_gateway_stop_no_healthy_node` and `test_copy_that_reused_a_version_stops_once_its_witnesses_send_correct_digests`. Its snapshot case and `test_snapshot_that_reused_a_version_is_reported_by_check_ins_alone` are expected to fail.

**The archive is evidence too.** A developer (a model) noticed that the arguments above consider only the node's files and the devices. An archive elsewhere keeps the seals of the lost history. After each start the node now reads the newest archived snapshot after its own last seal, and stops if that has a later version and record since the same import. That costs one listing of the archive for each start. A second copy of the directory that wrote to the same archive also stops the first, until `node confirm-current`. The check runs in the background, so that a hung archive delays no start. It does not help without an archive, or if no lost version was sealed. The test is `test_archive_stops_a_snapshot_that_no_device_reports`.

The first version recognized the node's own snapshots by its last seal. An independent checker (a model) stopped a healthy node with an archive outage and a rollback, which starts a second incarnation in the same process. The writer now remembers the file token of each (`tests/extents/test_archived_state.py`).
