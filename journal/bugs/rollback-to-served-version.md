# `rollback` refused the served version as pruned

**Found by:** independent tester (a model), operations.

**How it showed.** A hook kept a good version served while training went wrong. Every version that `rollback` accepted was a bad one.

**Cause.** The endpoint and the state machine compared only with `pruned_version`, although pruning keeps the served weights and the candidates.

**Fix.** From format 3 on, both accept the versions whose weights pruning keeps.

**Cost.** None known.

**Test.** `tests/server/test_served_version_rollback.py`.
