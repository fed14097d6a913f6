# A revoked administrator token could test for later revocations

**Found by:** independent tester (a model), checking [the fix](command-outcomes-with-shared-or-revoked-token.md) that caused it.

**How it showed.** With an identifier of an earlier revocation of its name, a revoked token got 401 or 200 depending on whether a named device was revoked.

**Cause.** The answer compared every entry of the request with the ledger, and accepted any identifier, although the metadata lists those.

**Fix.** Only one identifier decides, and only if its generation is above the token's, so the token could not have read it.

**Cost.** None.

**Test.** `tests/server/test_command_outcomes.py`.
