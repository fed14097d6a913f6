# The way back to an earlier release made a revoked token valid

**Found by:** independent tester (a model), administration.

**How it showed.** After a revocation with 0.4.0, the import of 0.3.0 refused `admin/token_state.json`, and said that it could be deleted. The import then succeeded, and accepted the revoked token.

**Cause.** The file held every field of the current `CredentialsRecord`, including `attribution`, which 0.3.0 does not know. This release gave the same advice for an invalid file, and its import took a missing file for one without revocations.

**Fix.** The file is written in the oldest format that represents it, and one of 0.4.0 is rewritten by any command that loads the root secret. The error no longer advises deletion without a refresh. An import refuses `--credentials-from` without the file.

**Cost.** An operator who has lost only that file must write `{}` to it before an import. The messages of 0.3.0 and 0.4.0 cannot change, so the manual contradicts them.

**Test.** `tests/compatibility/test_downgrade.py`.
