# Two commands still reported the wrong outcome

**Found by:** independent tester (a model), checking [the fix for commands' outcomes](command-infers-its-outcome.md).

**How it showed.** A delayed `rollout promote` exited with 0 after another command with the same token had promoted another version. After a lost answer, the revocation of one's own token exited with 1, although it had taken effect.

**Cause.** A request without a version or a stage matched a logged promotion of any. The retry of the revocation used the token that it had revoked.

**Fix.** The command resolves both defaults itself, and the node compares them exactly. A node confirms a record to a revoked administrator only if the ledger already has all of it, with its random identifier for that administrator. It commits nothing.

**Cost.** `rollout promote` releases the version that was accepted when it read the state, even if the gate accepts another before the request arrives.

**Test.** `tests/server/test_command_outcomes.py`.
