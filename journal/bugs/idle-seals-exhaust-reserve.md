# An idle fleet's snapshots used up the disk's reserve

**Found by:** an independent tester (a model), limits.

**How it showed.** With erasure and 2.2 million devices, a node that had stopped taking uploads kept writing 140 MB per erasure interval, until `revoke` and the runbook's remedy failed.

**Cause.** An erasure seal was due whenever any record was unsealed, and the clock's readings always are. Such a seal has the same last version as the one before, so it expires at the same time and erases nothing.

**Fix.** It is not due if the last seal keeps no superseded device rows, and only clock readings, maintenance and check-ins have been logged since. Reusing the blocks of the device table would have left 33 MB per seal, since the first block is part of the snapshot.

**Failed attempt.** The first version sealed only for records that add stored data. A new tester showed that a promotion in an idle fleet then left the replaced model on disk for ever, since only a later seal releases it.

**Cost.** While the ledger is idle, the publisher decodes the unsealed records once per erasure interval.

**Test.** `test_erasure_seals_again_only_for_data_that_expires` in `tests/server/test_sealer.py`.
