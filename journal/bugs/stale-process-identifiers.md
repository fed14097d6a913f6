# A node of the `failover` scenario died of an unexplained SIGKILL

It happened once, before release 0.3.0, while CI and a fleet of 1,000 processes ran on the same machine. Its logs are gone, and **the sender was not identified**. The machine has 32,768 process identifiers, so they were reused often. Every signal in `src/` and `tests/` was therefore audited for an identifier that can be stale.

| Signal | Finding |
|---|---|
| The hook's `stop_worker` killed a group by number | **Stale** once any other `multiprocessing` start had collected the dead hook. It now signals only while `psutil` confirms that the leader, alive or a zombie, is the same process. It cannot have been the sender: `failover` has no hook, and the harness's nodes lead no group |
| `tests/support/etcd_cluster.py` killed etcd by number, just after its node | **Stale** for milliseconds, since etcd ends with its node. It now uses `psutil`, which compares start times. A reuse within that time is very unlikely |
| `ChildProcess.kill`, the launcher's children, `kill_orphans`, the fault harness, the watchdog | Through `psutil`. `kill_orphans` also requires etcd's absolute data directory in the command line |
| `ForkServer.close`, the launcher's `killpg`, `Popen.kill` | An own child that has not been collected, whose identifier cannot be reused |
| Failpoints, `exit_with_parent` | The own identifier |

Each scenario also has its own PID namespace, in which identifiers were not exhausted. So the sender was probably outside the scenario: the kernel's out-of-memory killer, or a script or command beside it. The harness now reports the kernel's count of such kills with each unexpected exit.

A pidfd would close the microseconds between `psutil`'s comparison and the signal. It was not used: signalling a group through one needs Linux 6.9, and a reuse needs a whole cycle of identifiers within that time.

**Test.** `test_group_is_not_signalled_once_its_identifier_can_have_been_reused` in `tests/server/test_hook_subprocesses.py`.
