# Status had no problem while a voter did not vote

**Found by:** independent tester (a model), operator's tools.

**How it showed.** A firewall dropped one voter's etcd peer traffic. Status and the metrics had no problem, and `/ready` was 200. Stopping another voter, as the runbook then allowed, halted the cluster.

**Cause.** The node still served through the other two members. Only `node wait` read whether its own member commits.

**Fix.** Status and the metrics report it as `node_down`. `/ready` is 503 if the member failed its last health check and still does not commit. The runbook asks for `node wait`, which also [checks the links](node-wait-ignores-link-partition.md).

**Cost.** A load balancer avoids such a node, although it could serve. `/ready` lags by one health check.

**Test.** `test_voter_whose_etcd_does_not_commit_is_reported_and_not_ready` in `tests/server/test_problem_codes.py`.
