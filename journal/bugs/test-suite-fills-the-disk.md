# The test suite fills a small disk

**Found by** the project's CI, which failed 174 tests with `disk_full` or a directory that could not be created. The same commit had passed on a disk with more room.

**Cause.** Each etcd member allocates 256 MB: two log files and a reserve. Only the `start_cluster` fixtures deleted that data. Eighteen tests that create an installation in `tmp_path` left 14 GB per run, and pytest keeps three runs.

**Fix.** `tmp_path` and the cluster fixtures delete every file over 256 KB but the logs when a test ends, also after a failure. pytest's `tmp_path_retention_policy` was not used: it keeps the data of failed tests, which is what turns one full disk into many failures, and it reuses a deleted directory's name.

**Test.** None of its own. Three tests that left 1 GB now leave 1.7 MB.
