# The `failpoints` scenario failed at random

Found by a full run of the fault tests (a model): 54 of 4,613 check-ins failed "outside the faults".

## Cause

The harness logged a crash when its trigger returned, not when the node died. `crash_during_cleanup` arms a failpoint, then asks for the publisher and restarts a node. A node that reached the failpoint meanwhile was dead for up to a second before any fault was logged, and check 12 counted its refused connections.

The first run's history is gone, so this is inferred for it. The same happened in a run of `every_failpoint.cleanup`: 62 of 7,583 check-ins failed at once, all on a node that had crashed, and within 1 s before the next logged fault.

## Fix

The crash is logged at the time of the rename with which the process reports its failpoint. No limit, workload or seed changed. The harness also waits until a process that reported a SIGSTOP failpoint has stopped: a SIGCONT before that would have left it paused for good. That race was found by reading.

A later review (a model) found that this could exempt seconds in which the node still ran: when only a child had died, or the trigger had restarted the node. The dying process now reports its id and time. A crash is backdated only if that process is the node's current server, or by under 50 ms, in which a dead worker's requests fail before the harness notices.

## Test

`tests/faults/test_injection.py`
