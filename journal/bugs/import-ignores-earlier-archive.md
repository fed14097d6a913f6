# An import reported the history in an earlier archive as lost

**Found by:** independent tester (a model), operator's tools.

**How it showed.** `archive_url` had changed once, and an offline export could read neither archive. After `import --keep-archive`, the earlier archive's versions got 503, and status had `data_lost`.

**Cause.** The import kept the earlier URLs only for erasure.

**Fix.** Reads use the same list of archives as erasure.

**Cost.** An earlier archive that is gone counts as an outage for extents without another copy, until it is retired.

**Test.** `test_import_that_keeps_the_archive_reads_the_earlier_one` in `tests/server/test_recovery_defaults.py`.
