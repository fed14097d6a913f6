# Starved cores, slow recovery and abandoned requests

Found by earlier runs of the fault harness. The first is partly open.

| Symptom | Latest evidence |
|---|---|
| The deadline and repair fail when other programs saturate the cores | `python -m tests.faults processes --busy-loops 16 --seconds 60`, on three cores of a shared machine, was killed at the harness's time limit after its export, so it has no verdict. Its logs have steps of 5 to 8.5 s, and quorum timeouts. A run on four cores reproduced it without any fault: 195 updates exceeded the deadline of 16 s (those listed took 20 s), and 47% of the upload attempts failed. Nothing was lost. The three nodes together had about half a core. |
| A damaged etcd file delays recovery | [Reproduced, and shortened from 92 to 37 s](hung-etcd-delays-cold-start.md) |
| Abandoned requests fill the connection slots | [Fixed](abandoned-requests.md) |

No code can meet a deadline on an arbitrarily small share of the CPU, and an unprivileged process cannot raise its own priority. So priority from outside was tried: with the 48 loops on three cores at niceness 19, the same scenario had 5 faults, 20,831 acknowledged updates and no violation, in one run. The systemd unit therefore sets `CPUWeight=10000`. That line was checked only with `systemd-analyze verify`, not under load. Its cost is that a busy node starves the machine's other services instead.

A node that runs without the unit, or on a starved virtual machine, still misses the deadline. `test_update_that_just_misses_a_starved_step_meets_the_deadline` in `tests/server/test_slow_publisher.py` shows that as an expected failure. It runs the real publisher on a simulated clock, since real starvation depends on the machine. It does not cover slow repair, which has no deadline.

## Release 0.4.0

Still open, since no code can create CPU time. The condition is now visible: `fedpace_cpu_wait_seconds_total` is the time for which the ledger process's event loop was runnable without a core, and an alert fires above half of the time. It is no problem code, because a short saturation needs no operator. It does not include a hypervisor's steal time. [Workers now yield for their own lag](slow-restore.md), which helps health checks but not the deadline.
