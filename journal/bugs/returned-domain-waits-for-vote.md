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
