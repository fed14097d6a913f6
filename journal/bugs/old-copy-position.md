# The recorded ledger position stopped a recovered node, and missed lost records

**Found by:** independent tester (a model), operator's tools. A developer (a model) found the second case by reading.

**How it showed.** After a return to release 0.1.0 by import and a second upgrade, a command from another copy of `admin/` stopped the healthy node. And an old copy that started with a later wall clock counted too few lost records, so it could miss a small loss.

**Cause.** Positions are comparable only between imports, which were told apart by their events. Release 0.1.0 logs none. The count also took the start record for a run's first, although clock records can precede it.

**Fix.** A ledger without an import event that has more versions than records was imported by 0.1.0. If it starts above the recorded version, its position is not compared. The count begins at the sequence number that the node loaded.

**Cost.** If 0.1.0 was given a `--next-version` below the number of records, the node still stops until `node confirm-current`.

**Test.** `test_import_without_an_event_is_no_old_copy` and `test_clock_records_of_a_start_hide_no_lost_record` in `tests/server/test_old_copy.py`.
