# A starved node lost 5 s twice in every step

**Found by:** an independent tester (a model), code review. It was confirmed with a mocked child, not on a starved node.

**How it showed.** A child process that takes over 5 s is killed, and a thread repeats its work. Each of a step's two calls then started another child, which turned a slow step into one beyond the takeover limit of 8 s.

**Cause.** No backoff.

**Fix.** After a timeout, steps run in a thread for 60 s.

**Cost.** Meanwhile they share the interpreter with the event loop. A starved node still loses 5 s once a minute.

**Test.** `test_late_child_is_not_replaced_for_the_next_call` in `tests/server/test_step_process.py`.
