# A distant voter never served again after a restart

Found by an independent tester (a model), history.

## Symptom

With a round trip of 260 ms to the others, a restarted voter logged `waiting for a clock` for ever. With that delay on every link, a cold start never began.

## Cause

A call's timeout includes opening its connection, which makes four round trips instead of one. A timeout discards the connection, so a call of 0.5 or 1 s failed in the same way each time. At 400 ms, a rejoin's requests to etcd's peer port did too.

## Fix

After a timeout, `PeerClient` opens one spare connection to that member in the background, within 10 s. The requests to etcd that a start needs wait 3 s instead of 1 s. The liveness probe keeps 1 s. The call for the voters' clocks waits 10 s for the first answer, and 0.5 s more for the other.

A first attempt kept only a connection that was still being opened at the timeout. It fixed the single voter, but not the cold start, whose 1 s ended during the fourth round trip.

| Round trip | `node wait` after the restart |
|---|---|
| 260 ms to one voter, or on every link with all restarted | 24 and 43 s, in two concurrent runs |
| 350 ms on every link, all restart | 97 s |
| 400 ms to one voter, with the first attempt and the 3 s | 35 s |

etcd's election timeout of 400 ms remains the limit, and the manual now says so.

## Cost

One connection attempt at a time to a member that does not answer.

## Test

`test_call_that_is_too_short_to_connect_gets_a_spare_connection` in `tests/transport/test_peers.py`, and `test_distant_voter_is_awaited_but_a_silent_one_is_not` in `tests/server/test_wall_clocks.py`.
