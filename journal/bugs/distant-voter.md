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

## The rejoin was still slow

An independent tester (a model), storage, then measured 82 to 118 s at 300 to 360 ms. There were two causes:

- A rejoin takes about 100 round trips, and one timeout of 30 s covered them all. It cancelled a member that had just been promoted, and the next attempt first moved the leader. The timeout now restarts after each of three stages.
- `node wait` needs all nodes to pass a barrier in several successive status queries. That takes up to five round trips, but had 1.5 s, so healthy nodes were "not serving". It now has 2.5 s, and the query 3.5 s instead of 2.

| At 360 ms, under load, on shared cores | `node wait` after each voter's restart |
|---|---|
| Before | The first timed out after 200 s |
| With the first change | 81, 115 and 55 s |
| With both | 46, 55 and 50 s |

A rejoin that hangs is now cancelled 30 s after its last stage, not its start. Status and metrics took 3.5 s while a node was silent, [until heartbeats shortened that](../prompt-status.md). The test is `test_slow_rejoin_is_not_repeated_while_it_makes_progress`, and for status `test_status_awaits_a_distant_node`.

## Cost

One connection attempt at a time to a member that does not answer.

## Test

`test_call_that_is_too_short_to_connect_gets_a_spare_connection` in `tests/transport/test_peers.py`, and `test_distant_voter_is_awaited_but_a_silent_one_is_not` in `tests/server/test_wall_clocks.py`.
