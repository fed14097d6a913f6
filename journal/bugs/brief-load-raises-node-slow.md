# A brief load on one machine raises `node_slow`

**Found by** the runs on [separate machines](../separate-machines-0.4.0.md): without any slow disk, it appeared three times for some seconds, and such a node fails `/ready`. **It is open.**

Three nodes had one core each. One run per row:

| Load | Episodes |
|---|---|
| Jobs, and bursts of 8 busy loops on each core, for 90 s | None; the delay stayed under 27 ms |
| All devices on one node, whose steps were late | None |
| 40 busy loops on each core | None, at delays of up to 1 s |
| 60 busy loops on one node's core for 3, 5, 8 and 12 s | The last three, after 3.9, 5.9 and 6.4 s, each lasting 5 to 9 s |

**Cause.** The delay is real while it lasts. Until such a burst ends, its samples are those of a node that stays slow, which guarantee 36 must act on within 10 s.

**A failed fix.** The recorded samples were replayed with 8 comparisons in a row instead of 3. That removed the short episodes, but also missed the load of 12 s entirely, which would break guarantee 36. Hiding the problem for 10 s while the node still fails `/ready` was rejected without a run, since the operator would see a failing node without a cause.

**Test.** `test_load_of_a_few_seconds_does_not_make_a_node_slow` is an expected failure.
