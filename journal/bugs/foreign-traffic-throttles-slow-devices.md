# Another program's traffic made a node refuse slow devices

**Found by** an independent tester (a model), links, in the first version of the [window of transfers](../transfer-window.md).

| Symptom | Cause |
|---|---|
| Beside one bulk connection that filled its link, a node refused 84 of 120 slow uploads, which needed 6% of the link | Congestion counted as foreign only once the link's rate had halved, but that connection took whatever the devices gave up |
| On an uncapped link with a steady 10 MB/s of another program, an embedded node refused up to 72 of 240 after a burst | That traffic was the plateau, and the burst's announced bytes made it look like the node's own |

**Fix.** The node's processes count their streams' bytes. While those are under 35% of the link's, no plateau counts, and the standing queue is subtracted from the signal. Starved copies still count. The link's bytes are those of its busiest interface, since a bond or a tunnel repeats them. Afterwards, one run of each case refused none.

**Cost.** One addition per read and send, not measured. Once the other program has ended, its queue is forgotten only as the delay falls below it, with a time constant of 30 s.

**Tests.** `test_queue_of_another_program_is_no_congestion` and `test_burst_beside_steady_traffic_is_a_plateau_only_of_own_bytes` in `tests/transport/test_link_signal.py`.

**Later.** On 15 Mbit/s, another independent tester (a model) had 18 to 41 of 120 slow uploads refused, with or without another flow. That had [another cause](slow-uploads-are-refused.md). On 25 Mbit/s beside a flow, 9 were refused in one run of two. Probably the node's copies lift its share of the bytes above 35%, which an expected failure of `test_queue_of_another_program_is_no_congestion` shows in memory.
