# Expired data stayed with an evaluation hook, and after a recovery

**Found by:** independent tester (a model), backup and recovery.

| How it showed | Cause | Fix |
|---|---|---|
| With a hook and an unchanged served version, expired models stayed in the archive, and status was silent | Every unserved version of the staleness window counted as one that the hook might accept | Only those that a retained record refers to are kept |
| After a recovery on another machine, what the lost installation had archived after its backup stayed for a whole age | Every time within the import's downtime became its end | Once the downtime is confirmed, the rest of it counts as age |
| A recovery gave the backup's last payloads a second retention period | They shared a seal with the import's version | With erasure on, the import seals them separately |

**Cost.** Such an import writes one more snapshot. Updates that were pending in the backup still expire with the import's version, which status reports.

**Test.** `tests/extents/test_erasure_deadline.py` and `tests/server/test_erasure_on_nodes.py`.
