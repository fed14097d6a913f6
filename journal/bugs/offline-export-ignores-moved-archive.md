# `export --offline` omitted the history in a moved archive

**Found by:** independent tester (a model), operator's tools.

**How it showed.** The archive was copied to a new URL and the old one deleted. An offline export before the next seal reported about 430 extents without an intact copy.

**Cause.** It read the archives that had received a seal, but not the configured one, which a running node does read.

**Fix.** It also reads `retention.archive_url`.

**Cost.** None.

**Test.** `test_offline_export_reads_the_archive` in `tests/server/test_recovery_defaults.py`.
