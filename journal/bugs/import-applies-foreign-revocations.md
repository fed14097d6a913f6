# `import --credentials-from` invalidated every current token

**Found by:** independent tester (a model), operator's tools.

**How it showed.** An installation retired a key, and later moved to a new root key. After a recovery from the export of that move, with the new credentials, every device got 401.

**Cause.** The export's key identifiers and generations were merged with those of `admin/`, although they belonged to another root key.

**Fix.** An import that creates a root key records its time in `admin/`. An export that ends before that time gets the same reset as the original import. Wherever the export adds revocations, the command says so.

**Cost.** Such an import showed [two events](import-listed-twice.md). The comparison of times was [replaced](root-key-identified-by-time.md). If an earlier release created the root key, the merge remains, with the notice: refusing tokens is the safer error.

**Test.** `test_import_applies_only_the_revocations_of_its_own_root_secret` in `tests/deployment/test_revocation.py`.
