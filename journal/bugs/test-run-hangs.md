# A test run could hang for ever, or fail at random

**Found by** CI, where `make test` stood at 99% for 90 minutes, and by an independent tester (a model), who forced hangs and repeated the suite on busy cores.

## The hang

The test that hung is unknown, and that commit was never released. pytest-timeout raises once, and a failure cancels its timer, so an event loop that catches the exception, or a cleanup that waits again, defeats it. Two such cleanups were found: `record_load` waited for a paused recorder, and `LocalCluster.kill_node` had no deadline. Both are now bounded.

`tests/support/watchdog.py` ends any other hang after 660 s. It names the test, prints the thread and task stacks, and kills the process's descendants. Its first version only exited, which left the harness's nodes running. Each step of `.ci/run` also has a timeout. `tests/test_watchdog.py` shows a cleanup that hangs after a failure.

## The intermittent failures

| Test | Cause | Fix |
|---|---|---|
| The rolling upgrade, 3 of 5 runs | `config set` sent a new setting to a node of 0.1.0, which refuses it without the reason | The client checks the format first |
| An archive that the nodes do not share, 3 of 8 | The archiver's tick dropped the archives that the test had injected | The test injects them where the archiver creates them. Its assertions are unchanged |
| etcd's quota, once | The test read a revision before the voter had applied the initialization | It runs a barrier first |
| Any cluster test, twice, on a port in use | Inferred: with `--base-port 0`, a command's port reservations end when it exits, before a node listens | The test process reserves the ports (`tests/support/ports.py`) |
| The refill of an empty disk, once, on saturated cores | Inferred: its set-up started 200 writes at once, and their timeout of 5 s includes the queue | It writes 16 at a time. Its assertions are unchanged |

**Cost.** None for the product.
