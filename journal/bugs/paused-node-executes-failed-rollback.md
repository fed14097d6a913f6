# A paused node executes a rollback whose command has failed (open)

**Found by** an independent tester (a model), checking fixes of commands.

**Symptom.** With one of two domains paused, `rollback` exited with 1. When that domain resumed 90 s later, the rollback was published and pinned, in four of four runs. An embedded node does the same.

**Cause.** The request waits in the node's socket. [Its deadline](late-rollback.md) counts from the handler's start, and only another control record voids it.

**No fix was built;** [only the messages](rollback-needs-both-domains.md) changed. The request could carry a deadline in ledger time.

**Test.** The expected failure `test_paused_node_does_not_execute_a_rollback_that_has_failed`. It passed once with the node killed and restarted instead.
