# After two version skips, a recovery lowered the version

**Found by:** independent tester (a model), backup and recovery.

**How it showed.** After a backup, a ledger skipped version numbers twice. The import then called 758,505,658 high enough, while devices held 1,389,225,646.

**Cause.** A skip and the import's suggestion had one formula, which adds twenty years of versions to the current one. The suggestion allowed for one such step.

**Fix.** The first skip goes to a number that depends only on the time. A further one adds twice the time since the last skip or import, and 73 days. The suggestion adds ten more years, which hold 50 further skips.

**Cost.** Suggested numbers are about 315 million higher at the default pace. A further skip tolerates a wrong clock of 73 days instead of ten years; a signed position above it causes another skip. Two skips by release 0.4.0 after the backup still exceed the suggestion, unless a command has recorded the version in `admin/`.

**Test.** `tests/deployment/test_next_version.py`.
