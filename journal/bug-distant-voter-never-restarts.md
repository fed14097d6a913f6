# A distant voter never served again after a restart

Found by an independent tester (a model), storage.

With a round trip of 260 ms to the other voters, a restarted node logged "waiting for a clock" for ever. The call for their clocks had 0.5 s, and a new connection takes four round trips.

The call now has 10 s. Once one voter has answered, the other gets 0.5 s more, so a voter that is down delays a start no longer than before.

Test: `test_distant_voter_is_awaited_but_a_silent_one_is_not` in `tests/server/test_wall_clocks.py`.
