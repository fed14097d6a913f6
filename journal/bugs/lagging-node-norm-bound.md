# A lagging node applied an old `max_update_norm`

**Found by** an independent tester (a model), of the history. The opposite case was its lead.

**Symptom.** After `config set` had confirmed a lower bound, a node that lagged the log acknowledged larger updates, and they were applied. After the bound was raised, it refused valid updates for good with `norm_too_large`.

**Cause.** Only the receiving node checked the bound, against its own copy of the settings.

**Fix.** From format 3 on, the state machine ignores a header above the bound at its position in the log, so the upload gets 503 and its retry the refusal. In every format, a node refuses with `norm_too_large` only after a read barrier.

**Cost.** One read barrier for each such refusal.

**Test.** The last two tests of `tests/server/test_update_norms.py`.
