# A stalled log reader hung the node and its shutdown

**Found by:** independent tester (a model), storage.

**How it showed.** With standard error on a full pipe, a node still ran 45 s after SIGTERM.

**Cause.** A log line blocked the event loop. The shutdown deadline prints the stacks to the same descriptor before it exits.

**Fix.** A write to a pipe, socket or terminal waits up to 0.2 s for space, and not at all after a dropped line. The descriptor stays blocking, because other processes share it. A tester then blocked the node on a terminal, which promises no amount of space, so a terminal is opened again without blocking. SIGALRM ends the node 10 s after the shutdown deadline.

**Cost.** Lines are lost while the reader stalls. Another process can still take the last space between the poll and the write.

**Another user's terminal** cannot be opened again, and still blocked the node. Each write to it now runs in a new thread, which the caller awaits for 0.2 s; lines are dropped while that thread is blocked. It costs a thread per line, on such terminals only. `O_NONBLOCK` on the shared descriptor would break the user's shell, and `/dev/tty` is absent after `su -c`. The test is `test_log_does_not_block_on_an_unread_terminal`.

**Test.** `test_node_serves_and_stops_with_its_log_on_a_full_pipe` in `tests/server/test_node_process.py`.
