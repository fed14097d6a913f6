# One flipped bit in the manifest's snapshot defeated `export --offline`

**Found by:** independent tester (a model), operator's tools.

**How it showed.** The node refused to start, as documented, and the documented recovery failed with `no intact copy`. None of 167 acknowledged updates was reachable, although every other file was intact.

**Cause.** The command read that snapshot before any salvage code ran.

**Fix.** It recomputes the state from an earlier snapshot and the sealed records, or else starts at a later seal that the log names.

**Cost.** The command keeps the log's invalid records in memory too.

**Test.** `test_offline_export_survives_damage_to_the_snapshot_of_the_manifest` in `tests/server/test_damaged_history.py`.
