# Recovery from one surviving disk failed or destroyed data

**Found by:** independent tester (a model), operations.

**How it showed.** `import` refused the offline export of a voter that lacked only the newest model. `export --offline` failed on a voter that had stopped while rejoining. The documented copy of other nodes' files truncated the survivor's.

**Cause.** A record commits once two voters have its files, so the third one's log can be ahead of its files; that also holds for seals. A rejoining voter's complete log is in `replaced-N`, which the export did not read. Holders store a file under one name, with different lengths.

**Fix.** With `--allow-missing`, the import republishes the last intact model that was served and not rolled back, and names it. Cutting the ledger back to that version was considered and dropped, because it loses receipts. The offline export opens the readable etcd log with the highest Raft position, skips seals whose files did not arrive, and reads other disks through `--files-from`. `missing.jsonl` lists what an export lacks.

**Cost.** The restore record has two new fields in format 3. If the survivor lacks the snapshot that its manifest names, and no archive or other disk has it, the last export is still the only source.

**Test.** `tests/server/test_damaged_history.py`, and `test_voter_that_was_rejoining_yields_the_log_that_it_moved_aside` in `tests/log/etcd/test_recovery.py`.
