# A test's damage stops etcd's leader too early

**Found by** the project's CI: `test_learner_is_promoted_only_with_intact_data[leader_without_last]` timed out once.

**Cause.** The leader's etcd had exited 50 ms before the learner started. etcd exits when it reads the revision that the test drops, which a separate run confirmed. The test suspends the leader's supervisor, which checks the member every 0.1 s, and damaged the file at once. Probably a check was still in flight; the log has no line, since the suspended supervisor copies it.

**Fix.** The setup waits until the supervisor has stopped and the member has committed three barriers. The assertions are unchanged. The failure was not reproduced.
