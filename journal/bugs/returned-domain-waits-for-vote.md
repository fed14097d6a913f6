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

A link that fails every five minutes still gets its vote back only twice a day. Another node of the site has its own count. The replaced voter's removals used to count always, to slow down a successor that never joins, so every successful move delayed the next. They now count only while the last removed voter is not of the successor's domain, which is the case after a failed move.

`node wait` also waits until three nodes vote, in as many domains as exist. With two domains, no placement makes stopping the single voter harmless, so it does not wait for one.

## Cost

A site that fails again within seconds of its return now meets a move in progress. `node wait` blocks while a domain has no node that can run etcd.

## Tests

`test_returned_domain_regains_its_vote_within_ten_seconds` and the two after it in `tests/server/test_voter_planner.py`, `test_wait_lasts_until_the_votes_have_moved` in `tests/deployment/test_readiness.py`, and the scenario [`sites.sequence`](../site-sequence.md).
