# A node refused slow uploads that its link could carry

**Found by** an independent tester (a model), links. On 15 Mbit/s, a node refused 18 to 41 of 120 slow uploads whose copies needed 85% of its uplink. Release 0.4.0 refused none. That script was lost, so the case was rebuilt: 120 uploads of 200 KB to one of three nodes, four per second, each taking 10 s.

| Arrivals | Release 0.4.0 | The first [window](../transfer-window.md) | Now |
|---|---|---|---|
| Evenly spaced | None failed | None | Not run |
| Poisson, unseeded | 6 `unavailable` | 27 `overloaded` | None with the first attempt; 4 `overloaded` beside another cluster |
| Poisson, three seeds that all builds share | None | 14, 0 and 0 `overloaded` | None |
| Evenly spaced, beside a bulk flow | 85 `unavailable` | Commits took 11 s, and the script failed | Not run |

The other cells are single runs. With the flow, the copies get less than they need, so no build can pass.

**Cause.** Another program's queue had been suspected, but a trace showed none. A random cluster of commits filled the least limit of 8 slots, so nothing started for 12 s, while the bodies that had started 10 s earlier kept arriving. Then the link was idle for 10 s, until the new bodies arrived. The waiters of the first phase were refused.

**Fix.** In a cluster, each commit of a slow body lets up to two transfers start without a slot (`transport/start_credit.py`). That holds while the uploads in progress are fewer than the commit rate times the mean body's duration plus 0.5 s. It does not apply on a plateau or an embedded node, where the bodies themselves share the full link, and their duration would grow with their number.

Three seeds each in the tests' model of a link:

| Load over capacity; body | Figure | Slots alone | First attempt | Now |
|---|---|---|---|---|
| 0.85; 10 s | Refused | 15 to 19% | None | None |
| 2; 10 s | Share of the capacity | 71 to 72% | 86 to 90% | 99% |
| | Longest commit, s | 14 to 18 | 10 to 15 | 1.8 to 2.4 |
| 2; a third each 0.01, 3 and 40 s | Share of the capacity | 68 to 69% | Not run | 80 to 88% |
| | Longest commit, s | 0.5 to 0.7 | Not run | 1.3 to 1.8 |

The first attempt gave each commit a credit of one, less its lateness over its body's duration. That reacts one body late, and kept oscillating.

**Cost.** Under overload by slow devices, commits take longer where the link used to idle.

**Still open.** Where the node has over 35% of a link's bytes from the start, it takes another program's queue for its own. An expected failure of `test_queue_of_another_program_is_no_congestion` shows that.

**Tests.** `test_slow_uploads_that_the_link_can_copy_are_not_refused` and `test_overload_of_slow_uploads_accumulates_no_commits`.
