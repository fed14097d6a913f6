# One `EMFILE` in etcd kept the next restarted voter out

Found by an independent tester (a model), storage.

## Symptom

After one second at its file limit, a member never accepted on its peer port again. Nothing was reported, and the next restarted voter could not rejoin.

## Cause

etcd stops accepting after that error. The health checks used connections that were already open.

## Fix

Each health check also opens a new connection to both ports. After three failures, each followed by a prompt answer on an open connection, the member goes through the gate again. It waits until all three supervisors answer, since stopping it would otherwise end the quorum.

## Two outages that this fix caused

An independent checker (a model) found both. With a third voter firewalled, the deaf member stopped although the quorum needed it, which cost 26 and 28 s. And where a firewall refused a node's connections to its own peer port, every member took itself for deaf.

Now every other running member must commit first. A member counts as deaf only if its process no longer listens, or if the kernel still completes a TCP connection. `test_refusing_member_is_stopped_only_if_it_is_deaf_and_dispensable` shows both.

## Cost

Two TLS handshakes every 2 s. A voter that is restarted within the 14 s of detection causes a cold start.

## Test

`test_member_that_stopped_accepting_is_restarted` in `tests/log/etcd/test_unreachable_members.py`

## A third outage

An independent tester (a model), consensus, cut two voters off from each other, and held the third's etcd at its file limit for 1 s. That voter saw both others commit, although they did so only through it, and stopped its member. Nothing was acknowledged for the remaining 58 s of the cut.

It now also asks each of the others whether it reaches the third's supervisor and etcd peer port. The same fault in the fault harness, with the leader at its limit and a cut of 54 s, stalled acknowledgements for 26 s before the fix and for 0.4 s after it. The member restarted 12 s after the healing.

The cost is that a member stays deaf during such a cut, and while another voter runs an earlier release. The tests are the cases with `cut_name` of the test of dispensable members, and `test_voter_reports_only_the_voters_that_it_reaches`.
