# `init --credentials-from` missed a second operator's revocations

**Found by:** a lead of an independent tester (a model), operator's tools; reproduced on real processes by a developer (a model).

**How it showed.** A token that was revoked from a copy of `admin/` got 401 from the first model, and 200 from a second model that was created afterwards.

**Cause.** `init` copied `admin/token_state.json`, which only mirrors the ledger.

**Fix.** `init` first synchronizes that file with the source's ledger. If no node answers, it warns and prints the `fedpace link` command that completes it. `import` is unchanged: it reads the exported ledger, and a drill must not contact the original.

**Cost.** `init` contacts the source, and waits 20 s for one that listens but does not answer.

**Tests.** `test_init_takes_the_revocations_of_a_second_operator` and `test_init_warns_if_it_cannot_read_the_revocations` in `tests/deployment/test_second_model.py`.
