# `fedpace events` showed a resume and a revocation that did not happen

**Found by:** independent tester (a model), review of fixes.

**How it showed.** A `config set` that changed nothing logged that uploads were resumed. `readmit` logged that tokens were revoked.

**Cause.** Both commands reuse an existing record type, and the event depended only on the type.

**Fix.** From format 3 on, a pause record that changes nothing has no event, and a readmission has its own text.

**Cost.** An installation that is held at format 2 keeps both texts, since its nodes must agree with those of 0.2.0.

**Test.** `test_events_name_a_readmission_and_omit_an_unchanged_pause` in `tests/deployment/test_revocation.py`.
