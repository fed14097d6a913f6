# `export` failed with a node down, or when pruning overtook it

**Found by:** independent testers (models), operations and leads.

**How it showed.** With one node down, an export over a slow link gave up after 80 s. An export that was paused for 40 versions failed with `prune_after_versions=20`.

**Cause.** While a holder is down, a deleted extent is unavailable instead of missing, and the export tolerated only missing ones. It also kept the history that it had fetched first.

**Fix.** An unavailable policy state is omitted if the ledger shows that it is superseded, and any other unavailable extent leads to a check for pruning. An overtaken export or verification starts again with the current history.

**Cost.** An export that is always slower than pruning fails after four attempts. With a node down, the superseded policy state costs the request's 20 s deadline.

**Test.** The last two tests in `tests/extents/test_export_during_pruning.py`.
