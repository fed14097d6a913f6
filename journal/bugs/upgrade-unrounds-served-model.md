# An upgrade or a rollback served a model that no device had used

**Found by** an independent tester (a model), model and clients. A developer (a model) reproduced it for a rollback.

**Symptom.** Under release 0.2.0, devices trained and predicted with the float16 form of a frozen buffer of frequencies, at a loss of 0.042. The upgrade served the float32 original, at 0.61. So did a rollback to a version of 0.2.0.

**Cause.** A step, a rollback and an import each dropped an inexact compact form, also from weights that were already served in it.

**Fix, partial.** Held and restored weights keep their compact form. This undoes the fix in `restored-version-is-rounded.md`: a rollback must give each device what the named version gave it. The first fix looked only at the parent version, and an independent tester (a model) showed that it missed weights that a hook had held.

**Still open.** The policy's baseline measures the float32 original, so its first acceptances are better than that and worse than the form in use. The loss peaked at 0.07 to 0.36 before it returned to 0.040.

**Failed attempt.** Offering the baseline and the probes in float16 kept the loss at 0.042 in five of five runs. But float32 training never caught up, presumably because each worse window returns it to the served weights: after 1,200 versions its loss was still 0.45, and in one of two such runs status had no problem. That trades a temporary regression for a permanent stall.

**No rule can decide it** without losses. Updates are gradients of the trained values, so adding any function of the frozen values to the loss changes no update, and can make either model the better one. `test_updates_without_losses_cannot_decide_between_two_frozen_values` has such a pair. Refusing every candidate would stall each such installation for good.

**Rejected, by reasoning only.** Continuing from the rounded weights changes every frozen value of every upgraded model that had compact transfers.

**Cost.** While such a version is served, devices with compact transfers have other values than `model export`, as under 0.2.0.

**Tests.** `test_restored_version_of_an_earlier_release_keeps_its_rounded_form` in `tests/compatibility/test_releases.py`, and the last two in `tests/aggregation/test_compact_weights.py`, of which one is an expected failure.
