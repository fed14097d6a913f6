# A second operator's `revoke` silently missed the linked installation

**Found by:** a lead of an independent tester (a model), operator's tools; reproduced by the storage developer (a model).

**How it showed.** From the three documented files, `revoke` printed "Revoked the tokens", and the token still worked on the second model.

**Cause.** Only `admin/linked.json` records a link, and that copy lacks it.

**Fix.** `revoke`, `readmit` and `rotate-key` name the models that they changed. Without the root secret they also say that no other model has the change, and how to finish.

**What it does not do.** The command still cannot reach the other installation: the directory has no address for it. Logging links in the ledger was rejected, since `init --credentials-from` and `link --remove` work without running nodes, and existing links would be absent.

**Cost.** A second operator gets the warning even if there is only one model.

**Test.** `test_command_names_the_models_that_it_changed` in `tests/deployment/test_second_model.py`. The test before it is expected to fail.
