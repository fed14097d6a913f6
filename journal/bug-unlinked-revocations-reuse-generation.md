# Revocations on unlinked installations reuse a generation (open)

**Found by:** a lead of an independent tester (a model), operator's tools; reproduced on real processes by a developer (a model).

**How it showed.** While unlinked, the first installation revoked a device and issued a new token. The second then revoked that device. The token still got 200 from both, also after `link`. With the link in place it got 401.

**Cause.** Each counted from generation 0 to 1, and `link` takes the maximum.

**Why it is open.** Revoking on both and then issuing gives the same token and counters, and that token must stay valid. Generations from a clock would distinguish the two orders, but factories derive tokens by the documented rule of one generation for each revocation. A second `revoke` after `link` invalidates the token.

**Test.** The expected failure `test_revocation_covers_a_token_that_was_reissued_while_unlinked` in `tests/deployment/test_second_model.py`.
