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
