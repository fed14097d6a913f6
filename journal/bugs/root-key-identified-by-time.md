# A leaked root key's retired keys locked out the re-enrolled fleet

**Found by:** independent tester (a model), operator's tools.

**How it showed.** After a leak, one model was imported with a new root key, and a second model was then exported and imported with those credentials. Every new token got 401 `key_id=0 is retired`.

**Cause.** The import took any export that ended after the new root key's creation for one of that key. The second model had run on with the old one.

**Fix.** From format 3 on, the ledger holds the creation time of its root key, which `import` and `init --credentials-from` set. The import compares it for equality. From an export of another root key it takes only the revoked devices, which it used to drop. A later tester (a model) showed that such an export's readmission undid a revocation under the new root key, so those readmissions were ignored. A checker (a model) then showed the mirror image, and a device that both had readmitted was refused. The counters are no longer compared: a device stays revoked exactly if either side has it revoked (`test_export_of_another_root_secret_readmits_no_device`).

**Cost.** One field in the state. A device that was revoked under the old root key after the replacement needs a new token under the new one too. Another checker (a model) showed that a second import then repeated a revocation that the new installation had since lifted, so `admin/imported_generations.json` records which ones were taken (`test_second_import_repeats_no_revocation_of_the_old_root_secret`). A root key that an earlier release created has no time, so the states are still merged, with a notice.

**Test.** `test_import_identifies_the_root_secret_of_an_export_after_the_replacement` in `tests/deployment/test_revocation.py`.
