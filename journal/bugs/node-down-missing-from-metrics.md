# `node_down` never appeared in the metrics

**Found by** an independent tester (a model), usage.

**Symptom.** `status` listed `node_down`, but no node's `fedpace_problem` did.

**Cause.** `/metrics` collected only the node's own and the ledger's problems.

**Fix.** A scrape also queries the members, as `status` does.

**Cost.** One peer call per member and scrape. While a member is unreachable, a scrape can take that call's timeout of 2 s.

**Test.** `test_node_that_is_down_appears_in_the_metrics_of_the_others`.
