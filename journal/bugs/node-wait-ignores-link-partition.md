# `node wait` succeeded while two voters could not reach each other

**Found by:** independent tester (a model), operator's tools.

**How it showed.** Both still reached the third. The command succeeded after 79 and 118 s, and restarting the third voter stopped acknowledgements for 27 and 28 s.

**Cause.** Each poll asks a random node, and the command retried until a run of polls went only to the third voter. No node reported its own links.

**Fix.** For each status, a voter calls the others' supervisors and etcd peer ports. One that does not answer fails `node wait`, and is `node_down` in status and the metrics.

**Cost.** Four small requests per voter and status, which waits up to 2 s for them. Voters of earlier releases report no links.

**Tests.** `test_voter_that_cannot_reach_another_is_not_ready` in `tests/deployment/test_readiness.py`, and `test_voter_with_one_unreachable_port_is_listed` in `tests/log/etcd/test_unreachable_members.py`.
