# A custom policy's state with an integer key crashed every publisher

**Found by:** independent tester (a model), operations.

**How it showed.** Each voter exited in turn, and again after its restart.

**Cause.** The state was encoded outside the guard that turns a policy's failure into `step_failed`.

**Fix.** The step checks inside that guard that the keys can be encoded, and from format 3 on that they are strings.

**Cost.** None known.

**Test.** `tests/server/test_custom_policy_safety.py`.
