# An import with an older `admin/` wrote revoked tokens

**Found by:** independent tester (a model), operations.

**How it showed.** `resume` and `token --refresh` got 401 from the new installation.

**Cause.** The import merged the token state of `admin/` into the ledger, but not the ledger's into the new `admin/`.

**Fix.** It merges in both directions.

**Cost.** None known.

**Test.** `test_import_with_an_older_admin_directory_writes_valid_tokens` in `tests/deployment/test_revocation.py`.
