# Uploads stopped while the single voter of a site was down (fixed in part)

Recorded as a limit by the developer (a model) of [failure domains](../failure-domains.md).

## Symptom

With the domains a, a, b, b, a receipt waits until b's voter has the record. Its vote moved to b's other node only after the usual timeouts: 5 s after a stop, and 15 s of silence.

## Fix

If uploads wait for a voter and another node can take its vote, it is removed after 0.4 s if its host refuses connections, and after 2 s of silence. Earlier removals delay the successor by 2 s at most, and such an early removal does not count as flapping. The first attempt lacked those two rules, and an independent tester (a model) showed that six brief pauses then made a later restart refuse uploads for over 20 s.

| The voter | Longest time without an acknowledgement, one run each on a shared machine |
|---|---|
| SIGTERM | 2.2 s |
| SIGKILL | 2.0 s |
| Its link is down | 11.4 s |

## What remains

Uploads still stop for those times, and for as long as the voter is down if its site has no other node. Avoiding the pause needs a second durable copy of the ledger's tail in that site. etcd 3.4 allows one learner, which a rejoin needs. A copy outside etcd would need its own file, trimming and erasure, and a recovery that reads it; that was not built.

## Cost

A pause of over 2 s, or a restart, now moves that vote.

## Tests

`test_voter_that_uploads_wait_for_is_replaced_sooner` and `test_earlier_pauses_delay_no_vote_that_uploads_wait_for` in `tests/server/test_voter_planner.py`. `test_receipt_needs_no_voter_while_its_domain_has_another_node` in `tests/server/test_ledger_copies.py` is expected to fail.
