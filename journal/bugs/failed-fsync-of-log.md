# A log built on commits whose fsync had failed

Found by two independent testers (models), storage and ledger. A lead of the same testing found that reading changed SQLite's files.

## Symptom

An embedded node's fsync failed for a while. After a later power loss, 40 of 50 acknowledged updates were gone, and the version went from 25 to 6. Separately, `export --offline` and a refused start copied the write-ahead log into the database and deleted it.

## Cause

After a failed fsync, Linux keeps the pages in its cache and marks them clean. The reopened database recovered the failed commit from them, and later commits followed frames that were not on the disk. The database was also always opened for writing.

## Fix

The write-ahead log is rewritten and synced whenever it is opened, also by a new process. etcd's latest log file, snapshot and database are rewritten before it restarts on them. `replace_file` keeps its descriptor open until the fsync. SQLite stays read-only until the first write, and always in an offline export.

With the fix, the two original cases lost 0 of 50 and 0 of 40 updates.

## Cost

One more write of those files at each opening; not measured.

## Test

The last three tests of `tests/log/test_sqlite_log.py`, and `tests/log/etcd/test_directory_rewrite.py`.
