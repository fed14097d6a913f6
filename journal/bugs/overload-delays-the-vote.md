# On overloaded slow links, a lost vote returned after over 90 s

**Found by** the developer of [background transfers](../background-transfers.md) (a model): 99 s, against guarantee 34, and versions up to 35 s apart. Five sites have one node each, behind uplinks of 20 Mbit/s. Devices start 100 jobs per second with uploads of 200 KB, a version is due every 5 s, and a voter's site is destroyed.

**Causes.**

1. The window's least limit of 8 uploads keeps 16 copies in flight, and repair competed with them. etcd's one connection to the learner had a tenth of the link. The leader repeats a message until it is acknowledged, and closing its stream took 12 s behind those copies. Receiving 1.5 MB took 33 s, or failed after 30 s without progress.
2. A step's totals got the same share. After 8 s a standby takes over and repeats the step on the same links.
3. A voter whose join had taken over 45 s was removed 3 s after that join's end, with "it does not vote". Its observation was older than its status, and the check for progress accepted only the phase `joining`.

**Fix.** While a voter joins and the link is congested, the voters' floors fall to an eighth, and so the least limit to one transfer. They also fall once a step has taken 1 s. Background transfers do not compete meanwhile. A voter that reports its vote is not removed for an earlier observation.

One run per row, with five nodes and the load on three cores of a busy machine. Times are in seconds from the loss.

| Build | Vote | Receiving the entries | Longest gap before the loss | After it | Acknowledgements per second before the loss |
|---|---|---|---|---|---|
| Before | **91,** and then removed | Not traced | 9.5 | 26.7 | 14.4 |
| Floors fall with a step's duration, to a quarter | **Over 100** | Failed once | 8.9 | 15.8 | 14.9 |
| Also no competition | 79 | 33 | 8.5 | 17.8 | 16.2 |
| Also the join, and an eighth; beside a second cluster | 62 | 13 | 9.8 | 30.4 | 15.8 |
| Also the least limit falls with the square | 64 | 16 | 7.7 | 24.2 | 11.2 |
| The final code, on six cores | 54 | Not traced | 11.0 | 14.3 | 14.0 |

**Cost.** On such links, the more frequent versions take their bytes from uploads.

**Still open.** Steps still take 5 to 14 s there, and the new voter's record voids one, so the gap can exceed the deadline of 20 s. Sums of 7 to 11 s remained at a limit of one to three uploads. Third copies continue after their slot has ended, which may be why; that was not measured. A later takeover on congested links was not tried, since a hung publisher would then miss the deadline, and one takeover in these runs finished first.

**Tests.** `test_joining_voter_gets_half_of_an_overloaded_link`, `tests/server/test_join_monitor.py`, `test_transfers_do_not_compete_while_the_service_waits_for_the_link`, and `test_totals_cross_an_overloaded_link_of_20_megabits_in_time`, whose case of one interval is an expected failure. They use simulated links. `test_voter_whose_long_join_has_just_ended_stays` shows the third cause.
