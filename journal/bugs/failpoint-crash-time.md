# The `failpoints` scenario failed at random

Found by a full run of the fault tests (a model): 54 of 4,613 check-ins failed "outside the faults".

## Cause

The harness logged a crash when its trigger returned, not when the node died. `crash_during_cleanup` arms a failpoint, then asks for the publisher and restarts a node. A node that reached the failpoint meanwhile was dead for up to a second before any fault was logged, and check 12 counted its refused connections.

The first run's history is gone, so this is inferred for it. The same happened in a run of `every_failpoint.cleanup`: 62 of 7,583 check-ins failed at once, all on a node that had crashed, and within 1 s before the next logged fault.

## Failed attempts

The fault was first dated from the failpoint. A review (a model) found that this could exempt seconds in which the node still ran: when only a child had died, or the trigger had restarted the node. It was then backdated only for a dead server, or by under 50 ms. A second review (a model) found that still looser than before, since a fault exempts the healthy nodes too.

## Fix

The fault starts when the harness notices the crash, as it did originally. The dying process reports its id and time, from which the harness logs a separate `Downtime`. Check 12 omits only the unanswered requests to that node that overlap it. For a child's crash it is a single instant. No other check reads it, and no limit, workload or seed changed.

The harness also waits until a process that reported a SIGSTOP failpoint has stopped: a SIGCONT before that would have left it paused for good. That race was found by reading.

## Test

`tests/faults/test_injection.py`, and `test_downtime_excuses_only_the_unanswered_requests_of_its_node` in `tests/faults/test_checks.py`.
