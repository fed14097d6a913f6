# `node wait` failed at random through a balancing proxy

**Found by:** an independent tester (a model).

**How it showed.** During a rolling upgrade, with only a round-robin proxy in `connection.toml`, 6 of 9 calls failed.

**Cause.** The command requested the scan once, and release 0.2.0 ignores that request. After a successful request, a later status could also come from an old node, which omits `verified_sequence` and `is_voting`. The upgraded node was then judged by the weaker rule for old nodes.

**Fix.** The request and each later status are repeated, on new connections, until an upgraded node answers, at most 40 times. An old node's status no longer counts once an upgraded one has answered.

**Cost.** More status requests during an upgrade. A proxy that leads only to old nodes gets 40 before the command fails.

**Test.** `test_only_an_upgraded_node_counts_behind_a_balancing_proxy` in `tests/deployment/test_readiness.py`.
