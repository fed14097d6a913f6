# One `EMFILE` in etcd kept the next restarted voter out

Found by an independent tester (a model), storage.

## Symptom

After one second at its file limit, a member never accepted on its peer port again. Nothing was reported, and the next restarted voter could not rejoin.

## Cause

etcd stops accepting after that error. The health checks used connections that were already open.

## Fix

Each health check also opens a new connection to both ports. After three failures, each followed by a prompt answer on an open connection, the member goes through the gate again. It waits until all three supervisors answer, since stopping it would otherwise end the quorum.

## Cost

Two TLS handshakes every 2 s. A voter that is restarted within the 14 s of detection causes a cold start.

## Test

`test_member_that_stopped_accepting_is_restarted` in `tests/log/etcd/test_unreachable_members.py`
