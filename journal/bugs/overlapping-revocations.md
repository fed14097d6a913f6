# One of two overlapping revocations was lost from `admin/`

**Found by:** independent tester (a model), operations.

**How it showed.** Both commands succeeded, but `fedpace token` then issued a revoked token, and a recovery from an earlier export revived the stolen one.

**Cause.** Each command replaced `token_state.json` with what it had read before its commit.

**Fix.** The file is read again and merged under a file lock, which is not held across a request. A token file's generation never decreases. The state is written after the token files, so a crash between them is repaired by the next synchronization.

**Cost.** `admin/` has a lock file.

**Test.** `test_command_that_finishes_last_keeps_an_overlapping_revocation` in `tests/deployment/test_revocation.py`.
