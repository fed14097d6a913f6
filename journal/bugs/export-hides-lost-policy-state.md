# An export did not report a lost policy state

**Found by:** independent tester (a model), backup and recovery.

**How it showed.** With one byte of the current policy state flipped, `export` exited with 0. Only the import said that the policy starts afresh.

**Cause.** The export took every unreadable policy state for one that a new version had superseded.

**Fix.** It reads the history again, and reports a state that is still current as a loss. An offline export always does.

**Cost.** An offline export of a voter that had not received the last state now exits with 1, and can still be imported.

**Test.** `tests/server/test_lost_data.py`.
