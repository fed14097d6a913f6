# Commands confirmed what had not happened, or acted twice

**Found by:** independent tester (a model), recorded histories.

**How it showed.** With a proxy that delayed one request or answer, `rollback` and `rollout promote` exited with 0 after an automatic abort had voided them, and one `unpin` also removed the pin of a later rollback. With packet loss between nodes, the audit listed a revocation up to three times.

**Cause.** The node and the client inferred a command's result from the present state. A repeated revocation is valid, and carried its attribution again. `pause`, `resume`, `pin`, `config set`, `label` and the membership commands could act twice in the same way.

**Fix.** The node [finds the command's own record](../command-outcomes.md), and the client stops at its first valid one. The audit lists the first copy of a repeated revocation or read. A failed read after a confirmed change is a warning, and no longer the exit status.

**Cost.** An outdated request reads the records since its `control_epoch`; not measured, and no device's request does. An `unpin` that a new pin overtakes now fails. No format changes.

**Test.** `tests/server/test_command_outcomes.py`.
