# Revocations on unlinked installations reused a generation

**Found by:** a lead of an independent tester (a model), operator's tools; reproduced on real processes by a developer (a model).

**How it showed.** While unlinked, the first installation revoked a device and issued a new token. The second then revoked that device. The token still got 200 from both, also after `link`. With the link in place it got 401.

**Cause.** Each counted from generation 0 to 1, and `link` takes the maximum.

**Fix.** Each revocation also logs a random identifier, in the same record as its generation. A ledger that receives an identifier that it lacks, without a higher generation, goes to the next generation, and so does its group. The command lists those names. Generations from a clock were rejected: factories derive tokens from small counters, and a wrong clock would reverse the order.

**Elsewhere.** `import --credentials-from` merged an export in the same way, and a readmission also survived the other's revocation. Both are fixed. Separate key rotations still share key identifiers: advancing a retirement would refuse the whole fleet.

**Cost.** Revoking on both, reissuing and then linking gives the same state, so that token is revoked too. Each revocation keeps one more entry per name in the ledger and in `admin/`. Revocations before format 3 have no identifier, since earlier releases would count it in their events.

**Tests.** `test_revocation_covers_a_token_that_was_reissued_while_unlinked` and the next one in `tests/deployment/test_second_model.py`. `test_link_merges_separate_revocations_from_before_the_upgrade` in `tests/compatibility/test_linked_models.py` has release 0.2.0.

**Rotations and earlier releases.** A rotation now logs an identifier too, and `link` answers a conflict with another rotation, which refuses no device until the operator retires. Random key identifiers were rejected: whichever is higher would become current, and half of the time that is the leaked one. Changes without an identifier count as separate at a new link. For revocations that applies only if neither ledger ever logged the link, since the relinking after a recovery would otherwise revoke every token that was reissued under release 0.2.0. Giving old changes identifiers first was written and dropped: a new identifier at an equal generation is itself a conflict, even on its own ledger.
