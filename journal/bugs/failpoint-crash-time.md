# The `failpoints` scenario failed at random

Found by a full run of the fault tests (a model): 54 of 4,613 check-ins failed "outside the faults".

## Cause

The harness logged a crash when its trigger returned, not when the node died. `crash_during_cleanup` arms a failpoint, then asks for the publisher and restarts a node. A node that reached the failpoint meanwhile was dead for up to a second before any fault was logged, and check 12 counted its refused connections.

The first run's history is gone, so this is inferred for it. The same happened in a run of `every_failpoint.cleanup`: 62 of 7,583 check-ins failed at once, all on a node that had crashed, and within 1 s before the next logged fault.

## Failed attempts

The fault was first dated from the failpoint. A review (a model) found that this could exempt seconds in which the node still ran: when only a child had died, or the trigger had restarted the node. It was then backdated only for a dead server, or by under 50 ms. A second review (a model) found that still looser than before, since a fault exempts the healthy nodes too.

Release 0.3.0 logged a separate downtime, from the crash until the harness noticed it, and check 12 omitted the node's unanswered requests in it. That was still an exemption that release 0.2.0's harness lacked.

## Fix

A process no longer kills itself at a failpoint. It stops all its threads there with SIGSTOP. The harness notices that, logs the fault, and only then kills it, as for every other crash. Requests that time out meanwhile count against the system. `crash_during_cleanup` asks for the publisher before it arms the failpoint, so each trigger logs its own fault at once. The downtime and its exemption are deleted.

The harness waits until the process has really stopped: a SIGCONT before that would leave it paused for good. That race was found by reading.

## Test

`test_process_at_a_failpoint_is_stopped_until_its_crash_is_logged` in `tests/faults/test_injection.py`.
