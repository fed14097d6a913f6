# `verify` passed an export that could not be imported

**Found by:** independent testers (models), operations and leads.

**How it showed.** With one bit flipped in the last snapshot, `verify --processes 1` passed and every import failed. With one flipped in older sealed records, `import --allow-missing` created an installation that could never be exported.

**Cause.** Replay reads only the snapshots at the ends of its ranges. `--allow-missing` skipped the whole check, and an export had to start at the first seal.

**Fix.** `verify` runs the import's checks on an export. A damaged last snapshot is recomputed from an earlier one. Export and import start after damaged records, and the import logs that start as pruned. Refusing such an import was considered and dropped: one bit would then cost the only backup.

**Cost.** `verify` reads an export twice; not measured. Exports of an installation with lost records keep exiting with status 1.

**Test.** `test_damaged_last_snapshot_fails_verification_and_is_recomputed` and `test_replay_starts_after_a_damaged_seal` in `tests/server/test_damaged_history.py`.
