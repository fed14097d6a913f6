# One TCP connection of another program almost stops a rebuild

**Found by** an independent tester (a model), links, in the first version of the [background window](../background-transfers.md). An empty node shared 100 Mbit/s with one bulk download, and rebuilt at 0.08 MB/s. Release 0.4.0 had 8 MB/s.

**Cause.** The window yielded to any queue, and its floor follows new payloads, of which there were none. It took a lasting delay for a longer route, but CUBIC's sawtooth stayed above that new base.

**Fix.** After about 5 s of congestion, the window runs as one TCP connection for 10 s, and then tests again. The rebuild gets 2.7 MB/s.

**Cost.** That is a third of 0.4.0's rate, which took it with twelve connections. Several competing windows can keep each other competing after the other program has ended. Each then still uses one connection.

**Test.** `test_transfers_compete_with_a_flow_that_never_yields_until_it_has_ended`.

## Behind a long queue

**Found by** another independent tester (a model). With a queue of 250 ms instead of 50, the rebuild got 0.49 and 0.85 MB/s, and release 0.4.0 got 5.2.

**Cause.** A piece of over 0.5 s beside any queue counted as loss in a short queue, which overrides competition and the minimum rate.

**Fix.** That rule applies only below 100 ms of queueing. The rebuild gets 1.79 and 1.35 MB/s, still under a third of 0.4.0's rate. No tester has checked it.

**Test.** `test_transfers_compete_with_a_flow_behind_a_long_queue`.

## Still slower than release 0.4.0

Those figures were two to four times below 0.4.0's, and an export was as slow. Traces of a new script showed three causes:

- One piece ran at a time, and so had at most one connection's share. A competing window now has six, and starts at 1 MB.
- A flow from the same host keeps only 8 to 20 ms of queue, so the link was congested for under 80% of the time, and the window never competed. Time at a very small limit now counts too.
- An export waited for each piece's acknowledgement, so its connection idled, and never filled its window. Three pieces are now in flight.

The rule for long queues above had to go, since several pieces keep the queue long and the limit grew without a bound. A piece's time now excludes the delay that remains at a small limit.

Links had 100 Mbit/s and a queue of 50 ms. Each cell is one run, in MB/s, over an export's first 25 s or a rebuild's first 20 s.

| Queue | Transfer | Release 0.4.0 | Before | Now |
|---|---|---|---|---|
| In the network | Export | 6.9 | 1.2 | 4.7; 3.0 with one piece in flight |
| | Rebuild | 11.0 | 9.7 | 10.9, 9.1 |
| In the flow's host | Rebuild | 9.9, 9.8 | 5.7, 5.8 | 6.4, 6.4 |

**Still open.** A transfer yields for about 5 s before it competes. A flow in the sender's host let the queue drain, so the rebuild rarely competed, and had half of the link. The long queue was not run again on real nodes. An export with the queue in the host was measured only by its directory's size, which proved too coarse.

**Tests.** `test_transfers_get_most_of_a_link_that_one_flow_shares` and `test_three_pieces_of_a_response_are_unacknowledged_at_once`. `test_short_transfer_gets_half_of_a_link_that_one_flow_shares` is an expected failure.
