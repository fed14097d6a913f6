# A slow link of etcd's leader stalls the healthy nodes (open)

**Found by** an independent tester (a model), recorded histories.

**How it showed.** Three nodes had light load, and the leader could send only 1 Mbit/s. Neither healthy node acknowledged an upload for 7 to 27 s, and once no version appeared for 21.7 s, against a deadline of 19. At 2 Mbit/s, or with a slow follower, they were unaffected. Nothing was lost.

**Cause.** Enough heartbeats pass to prevent an election, while appends queue. A node [gives up its roles](../slow-nodes.md) only for its own disk and CPU.

**The attempt** counted the link's standing queue, which each node already measures, as part of that delay. With the tester's script, for 50 s:

| Source | Longest time without an acknowledgement | Acknowledgements |
|---|---|---|
| Unchanged | 9.3 s | Mostly under a third of the usual, from 20 s on |
| With the queue | 1.4 s | As usual |
| The same again | 7.1 s | Under a fifth of the usual for 20 s |

So it is not reliable. Presumably the transfer fails while the slow link must first bring the follower up to date. It would also fail `/ready` on any node whose link another program fills, so it was not merged. Pausing the leader's member would force an election, but needs evidence that tells this case from a cluster whose links are all full, where elections do harm.

**Test.** The expected failure `test_node_with_a_slow_link_gives_up_its_roles`.
