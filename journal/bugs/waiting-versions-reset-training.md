# Training returned to the stable weights while later ones waited for their release

**Found** by two independent testers (models): serving for a change of options, and recorded histories for a version with only rejections.

**Symptom.** A change of a `fedbuff` option during a release took the next stable loss from 0.012 to 0.813. Under the default policy without probes, one version with only a rejection doubled it.

**Cause.** Without a gate, a step that has no state, or no update, falls back on the served weights, because a gate that has just ended may have withheld the newest ones. Under a plan or a pin, the served weights lag although nothing is withheld.

**Fix.** From format 5 on, the state keeps the digest of the last weights that the gate passed. The step falls back on the newest weights if they have it, and otherwise on the latest offer or the stable ones. The waiting offer itself would not do, since a promotion, an abort and `unpin` drop it.

**Cost.** A pin followed by a change of policy no longer restarts training from the pinned weights. A rollback does.

**Test.** The last two tests of `tests/rollout/test_waiting_versions.py`.
