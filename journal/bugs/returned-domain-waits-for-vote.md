# A returned site waited minutes for its vote, and `node wait` did not

The delay was found by an independent tester (a model) in a [recorded history](../promise-check-0.4.0.md#before-the-freeze), and `node wait` by another, core.

## Symptom

Site c's vote had moved to site a. After c's return, the vote moved back in one to two minutes, or in two hours after three partitions in a day. Until then, losing site a stopped the service, and so did stopping b's voter. `node wait` said "Every node is ready" throughout, also in the middle of the move.

## Cause

The successor had to answer for `rebuild_after_seconds`, times four for each removal of itself and of the voter that it replaced. The readiness check looked at each node, but not at where the votes were.

## Fix

| The successor's removals for silence in the last day | It must answer for |
|---|---|
| 0 or 1 | 2 s |
| 2 | 8 s, as for a vacant vote |
| 3 or more | 10 minutes |

A link that fails every five minutes still gets its vote back only twice a day. Another node of the site has its own count. The replaced voter's removals used to count always, to slow down a successor that never joins, so every successful move delayed the next. Moves now have their own count for each domain, which ends once that domain has had a voter. The first attempt inferred a failed move from the last removed voter instead. An independent tester (a model) showed that brief pauses in another site then delayed the vote by minutes.

`node wait` also waits until three nodes vote, in as many domains as exist. With two domains, no placement makes stopping the single voter harmless, so it does not wait for one. At first it did so only if a new field in the status said that votes can move. An independent tester (a model) showed that it then ignored the votes during the upgrade from 0.4.0, so it now reads the roster's epoch.

## Results

On one machine without added delay, a site that had been cut off voted again 3.1 s after it served, and 9.0 s after its second partition (one run). With round trips of 80 ms, it took 18 s from serving to `running`: 3.5 s until the removal, 3.7 s until the join began, and 10.9 s for the join's sequential requests. **So the aim of 10 s is missed between distant sites.**

## Cost

A site that fails again within seconds of its return now meets a move in progress. `node wait` blocks while a domain has no node that can run etcd.

## Tests

`test_returned_domain_regains_its_vote_within_ten_seconds` and the two after it in `tests/server/test_voter_planner.py`, `test_wait_lasts_until_the_votes_have_moved` in `tests/deployment/test_readiness.py`, and the scenario [`sites.sequence`](../site-sequence.md).

## Second attempt

**Repeated partitions.** The table's delays left one site with two voters for ten minutes, in which its loss stopped the service. A node of a declared domain without a voter must now answer for 1 s, however often it was removed. It also no longer waits for a stand-in that is still joining or restarting. Only a move that fails, also because the site is cut off again during its join, delays the next: by 30 s, times four for each. Nodes without a declared domain keep their delays.

At first a move counted as failed if its node had answered without voting just before its removal. An independent tester (a model) ended etcd 1.5 s before its node, and the fourth return then got no vote in 100 s, although every move had succeeded. A move now fails only if the deciding voter never saw its node vote; see the last test of `tests/server/test_voter_manager.py`.

The price is that a site which fails every minute now moves its vote twice each time, with two working voters during both moves. `test_flapping_node_regains_its_vote_only_a_few_times_a_day` required the opposite for declared domains, and now covers only the others.

Without added delay, one site was cut off four times in a row, on three cores at 10% steal time. No check failed. After the last three returns, its node was promoted in 5.0, 4.7 and 3.0 s. **After the first, it was not within 14 s,** when the next partition began: an invitation on a connection from before the healing timed out, and every step took about four times as long as later, for a reason that the trace does not show.

**Distant sites: failed.** Six nodes in three sites, 80 ms apart, had 30 sessions/s on three cores of a machine with a load average of 100. A trace of every request showed these steps of one return, which already had the first three changes below:

| Step | Seconds |
|---|---|
| Answering, and the check that the node can run etcd | 1.7 |
| Removing the stand-in | 3.7 |
| The invitation, and reading the roster | 2.3 |
| Checking the pair, and adding the learner | 4.1 |
| Starting etcd, and receiving its log | 4.5 |
| Comparing the data, and the promotion | 2.0 |

The failover no longer cancels a read of the roster for taking three round trips, a write of it no longer commits a read first, and the invitation follows the removal at once. Independent checks then also ran concurrently. The promotion came 18.3 and 13.7 s after the site served without that last change, and 16.1, 18.5, 16.9 and over 22 s with it. **That is no measurable gain:** the machine's noise exceeds the second or two that the changes save by count.

Adding the learner before the removal would overlap the second and the fifth step. By the table, that still takes over 10 s, and it needs a fourth member in the membership model, so it was not built.

Of those runs, the one with two returns had no violation, and the one with four was not checked, because its data was deleted too early. An earlier one with a single return shared its cores with two other test runs, and failed guarantee 12: 4% of its uploads timed out.

## Third attempt

The same six nodes and load, on three otherwise idle cores. A site lost its power or was cut off until its vote had moved, and every request of its return was traced. One took 14.4 s, of which all but the first row and etcd's two starts is about 120 round trips:

| Step | Seconds | Why it is sequential |
|---|---|---|
| Answering for 1 s, and two polls | 1.3 | The only fixed waits |
| Checking that the node can run etcd, and that the pair commits | 1.1 | A working voter is about to be removed |
| Removing the stand-in | 2.2 | Ten commits, for `ONE_CHANGE`, `SETTLED_PAIR` and the stored roster |
| The invitation, and reading the roster twice | 1.1 | `STORE_AFTER_BARRIER` |
| Checking the leader's data, and adding the learner | 1.7 | The learner inherits that data |
| Starting etcd, and receiving its log | 2.4 | etcd's own handshakes. It grows with the log |
| Comparing the data, and the promotion | 2.0 | `STORE_BEFORE_PROMOTION` |
| Defragmenting, comparing again, and a restart with the client port | 2.7 | Only a voter can defragment |

Five steps could go without touching a rule: half of the first second, most of one poll, one barrier after the invitation, the release check's turn, and a follower's forwarding of the addition and the promotion. Runs of three returns alternated:

| Seconds from serving | Until the promotion | Until `running` |
|---|---|---|
| As released | 11.7, 11.5, 12.8; 10.7, 11.5, 12.3 | 13.3 to 15.6 |
| With all five | 10.8, 10.1, 11.8; 11.0, 9.8, 10.2 | 12.5 to 14.4 |
| As released, without added delay | 1.9, 2.5, 2.1 | 2.2 to 3.1 |

**That gains a tenth, and still misses 10 s,** so the changes are only in `experiments/faster_vote_return.patch`, and were not run against the tests of the start gate. No run lost an update or gave a wrong answer. The short runs had no evidence for guarantee 37, and mostly none for 26. One with the changes, while tests shared its cores, failed 33: a returned node acknowledged nothing for 3.5 s.

**The precondition stays.** While a site is away, another has two of the three votes, or else two voters remain. Either way one more site's loss stops the service until a membership change has committed, and that cannot begin before the site returns. So the window is never empty. No number can replace `node wait` either, since the learner must first receive a database that can reach 8 GiB. The manual now gives the measured times.
